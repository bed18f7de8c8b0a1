# Builds the archives when a version is tagged, and attaches them to a draft release.
# This workflow has never been run: see "What has been tried" in docs/guides/volunteers.md.
name: release

on:
  push:
    tags: ["v*"]
  workflow_dispatch:

permissions:
  contents: read

jobs:
  # Read its findings before publishing the draft.
  advisories:
    runs-on: ubuntu-latest
    steps:
      - uses: actions/checkout@v4
      - uses: EmbarkStudios/cargo-deny-action@v2
        with: { command: check advisories }

  linux-and-windows:
    runs-on: ubuntu-latest
    container: rust:1.95-bookworm
    steps:
      - uses: actions/checkout@v4
      - run: >
          apt-get update && apt-get install -y --no-install-recommends
          rustc-web cargo-web rust-web-src gcc-mingw-w64-x86-64-win32 wine wine64 zip
      - run: scripts/release/build dist
      - run: scripts/release/under-wine.py dist
      - uses: actions/upload-artifact@v4
        with: { name: linux-and-windows, path: dist/hivemesh-* }

  macos:
    runs-on: macos-latest
    steps:
      - uses: actions/checkout@v4
      # raft-rs bundles no protoc for Apple silicon, and wants one of version 3.
      - run: brew install protobuf@21 && echo "PROTOC=$(brew --prefix protobuf@21)/bin/protoc" >> "$GITHUB_ENV"
      - run: rustup default stable && rustup update stable
      - run: scripts/release/build dist native
      - uses: actions/upload-artifact@v4
        with: { name: macos, path: dist/hivemesh-* }

  publish:
    if: github.ref_type == 'tag'
    needs: [linux-and-windows, macos]
    runs-on: ubuntu-latest
    permissions:
      contents: write
    steps:
      - uses: actions/download-artifact@v4
        with:
          merge-multiple: true
      - run: sha256sum hivemesh-* > SHA256SUMS
      - run: gh release create "$GITHUB_REF_NAME" --repo "$GITHUB_REPOSITORY" --draft hivemesh-* SHA256SUMS
        env:
          GH_TOKEN: ${{ github.token }}

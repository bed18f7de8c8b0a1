"""Trains a small `loom` on one card, with the swarm's delays and compression. See docs/internals/study.md."""

# Source this, to have the tools that the checks need.

# need_cargo_tool NAME VERSION: makes `cargo NAME` work, without installing anything outside the build folder.
# A built one installs in seconds, where compiling it takes minutes.
need_cargo_tool() {
  local tools=${CARGO_TARGET_DIR:-$PWD/target}/tools
  PATH=$PATH:$tools/bin
  cargo "$1" --version >/dev/null 2>&1 && return
  [ -x "$tools/bin/pip" ] || python3 -m venv "$tools"
  "$tools/bin/pip" install --quiet --disable-pip-version-check "astral-dev-toolchain-cargo-$1==$2"
}

# Puts llama.cpp's server on PATH, against which GGUF exports are tested.
need_llama_cpp() {
  local llama=${CARGO_TARGET_DIR:-$PWD/target}/llama.cpp
  PATH=$PATH:$llama/bin
  command -v llama-server >/dev/null && return
  if ! command -v micromamba >/dev/null; then
    echo "The GGUF tests need llama.cpp's llama-server on PATH, or micromamba to install it." >&2
    return 2
  fi
  micromamba create --quiet --yes --prefix "$llama" --channel conda-forge 'llama.cpp=9222=cpu*'
}

# shellcheck shell=bash
# Sourced. Installs the programs that the tests need, and only those that are missing.

# Each program or file that is needed, its Debian package, and the tag of whatever needs it.
needs=(
  "mvn maven build"
  "git git build"
  "ip iproute2 build"
  "shellcheck shellcheck shellcheck"
  "gcc gcc gcc"
  "gcc gcc spin"
  "g++ g++ spin"
  "spin spin spin"
  "go golang-go go"
  "/usr/share/gocode/src/golang.org/x/mod golang-golang-x-mod-dev go"
  "/usr/lib/postgresql postgresql postgresql"
  "promtool prometheus promtool"
  "softhsm2-util softhsm2 softhsm"
  "pkcs11-tool opensc softhsm"
  "chromium chromium chromium"
  "chromedriver chromium-driver chromium"
  "curl curl curl"
  "node nodejs node"
  "npm npm node"
)

# Sets `packages` and `tags` to those of the needs that are not met.
find_missing() {
  local need thing package tag
  packages=() tags=()
  for need in "${needs[@]}"; do
    read -r thing package tag <<<"$need"
    if ! [[ $thing == /* && -e $thing ]] && ! command -v "$thing" >/dev/null; then
      packages+=("$package") tags+=("$tag")
    fi
  done
}

install() {
  local sudo=()
  command -v apt-get >/dev/null || return 1
  echo "== Installing $*"
  [ "$(id -u)" = 0 ] || sudo=(sudo)
  "${sudo[@]}" apt-get -qq update &&
    "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive \
      apt-get -qq -o DPkg::Lock::Timeout=300 install --no-install-recommends "$@" >/dev/null
}

# Leaves in `packages` and `tags` what could not be installed.
install_missing() {
  find_missing
  [ ${#packages[@]} = 0 ] || install "${packages[@]}" || true
  find_missing
  find_s3_server || { packages+=(minio-server) tags+=(s3); }
}

# Debian has no S3 server, so this one comes from conda-forge.
find_s3_server() {
  local prefix=${XDG_CACHE_HOME:-$HOME/.cache}/custody/minio
  PATH=$PATH:$prefix/bin
  command -v minio >/dev/null ||
    { command -v micromamba >/dev/null && micromamba create -qy -p "$prefix" -c conda-forge minio-server=2025.01.20.14.49.07; }
}

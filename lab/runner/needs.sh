# shellcheck shell=bash
# Sourced. Installs the programs that the tests need, and only those that are missing.

# Each program or file that is needed, its Debian package, and the tag of whatever needs it.
needs=(
  "mvn maven build"
  "git git build"
  "ip iproute2 build"
  "shellcheck shellcheck shellcheck"
  "flake8 flake8 flake8"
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
  "python3 python3 python3"
  "node nodejs node"
  "npm npm node"
  "mmdebstrap mmdebstrap image"
  "umoci umoci image"
  "bwrap bubblewrap image"
  "openssl openssl image"
  "systemd-analyze systemd systemd"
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
  find_in_conda minio minio minio-server=2025.01.20.14.49.07 || { packages+=(minio-server) tags+=(s3); }
  find_in_conda kubernetes kube-apiserver kubernetes-{server,client}=1.34.3 kubernetes-helm=4.2.0 etcd=3.4.16 ||
    { packages+=(kubernetes) tags+=(image); }
  [ "$(id -u)" = 0 ] || [[ " ${tags[*]} " == *" image "* ]] || { packages+=("(root)") tags+=(image); }
}

# Debian has no S3 server and no Kubernetes, so these come from conda-forge.
#   find_in_conda NAME PROGRAM PACKAGE...
find_in_conda() {
  local prefix=${XDG_CACHE_HOME:-$HOME/.cache}/custody/$1
  PATH=$PATH:$prefix/bin
  command -v "$2" >/dev/null ||
    { command -v micromamba >/dev/null && micromamba create -qy -p "$prefix" -c conda-forge "${@:3}"; }
}

# shellcheck shell=bash
# Sourced. Builds the benchmarks if they have changed, finds etcd, and defines `launch CLASS ARGS`.
set -euo pipefail
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
die() { echo "${0##*/}: $*" >&2; exit 2; }

# shellcheck source=/dev/null
. "$here/../../cli/src/main/sh/find-jdk.sh"
find_jdk || exit 2

# etcd 3.4 would understate the baseline.
is_recent_etcd() {
  command -v "$1" >/dev/null && [[ $("$1" --version) != *"etcd Version: 3."[0-4].* ]]
}
if [[ -z ${ETCD:-} ]]; then
  ETCD=$here/target/etcd/usr/bin/etcd
  if is_recent_etcd etcd; then
    ETCD=etcd
  elif [[ ! -x $ETCD ]]; then
    echo "${0##*/}: fetching etcd" >&2
    "$here/fetch-etcd" "$here/target/etcd" || die "install etcd 3.5 or newer, and set ETCD to it"
  fi
fi
is_recent_etcd "$ETCD" || die "$ETCD is not etcd 3.5 or newer; unset ETCD to have one fetched"
export ETCD

built=$here/target/built
if [[ ! -f $built || -n $(find "$here/pom.xml" "$here/src" -newer "$built") ]]; then
  echo "${0##*/}: building" >&2
  rm -rf "$here/target/dependency"
  mvn -B -q -Dquick -f "$here/pom.xml" compile dependency:copy-dependencies \
    -DincludeScope=runtime >&2 || die "the build failed"
  touch "$built"
fi

work=$(mktemp -d "${TMPDIR:-/tmp}/custody-benchmark.XXXXXX")
driver=
clean_up() {
  if [[ -n $driver ]]; then
    kill "$driver" 2>/dev/null || true # Its shutdown hook stops what it started.
    wait "$driver" || true
  fi
  rm -rf "$work"
}
trap clean_up EXIT
trap 'exit 130' INT
trap 'exit 143' TERM HUP

launch() {
  local status=0
  "$JAVA_HOME/bin/java" -Xms2g -Xmx2g -XX:+UseParallelGC \
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -cp "$here/target/classes:$here/target/dependency/*" "$@" &
  driver=$!
  wait "$driver" || status=$?
  driver=
  return "$status"
}

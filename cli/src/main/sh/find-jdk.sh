# shellcheck shell=bash
# Sourced. Points JAVA_HOME at a JDK 25, whatever the default `java` is, and sets jdk_version.
# Every command starts here, so the usual paths start no process.

is_jdk_25() {
  [ -x "$1/bin/java" ] && [ -r "$1/release" ] || return 1
  while IFS='=' read -r key value; do
    case $key=$value in
      'JAVA_VERSION="25'[.\"]*)
        # shellcheck disable=SC2034 # It is for whoever sources this.
        jdk_version=${value//\"/}
        export JAVA_HOME=$1
        return 0
        ;;
    esac
  done <"$1/release"
  return 1
}

find_jdk() {
  local home java
  for home in "${JAVA_HOME:-}" /usr/lib/jvm/* /opt/java/* /opt/*jdk* \
    "${CONDA_PREFIX:-}/lib/jvm" "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    is_jdk_25 "$home" && return 0
  done
  java=$(command -v java) && java=$(readlink -f "$java") && is_jdk_25 "${java%/bin/java}" && return 0
  cat >&2 <<'HELP'
custody: needs a JDK 25, and found none. Install one, in any of these ways:
  apt-get install openjdk-25-jdk-headless       (Debian 13, Ubuntu 24.04 and later)
  conda install -c conda-forge openjdk=25
  https://adoptium.net/temurin/releases/?version=25
If it is somewhere unusual, set JAVA_HOME to it.
HELP
  return 1
}

# shellcheck shell=bash
# Shared by the scripts in this folder, which set $root first.

readonly JAVA_RELEASE=25
readonly TOOLS=${VARVE_TOOLS:-${XDG_CACHE_HOME:-${HOME:-/tmp}/.cache}/varve}

fail() {
  printf 'varve: %s\n' "$*" >&2
  exit 1
}

is_jdk() {
  [ -x "$1/bin/javac" ] && grep -qs "^JAVA_VERSION=\"${JAVA_RELEASE}[.\"]" "$1/release"
}

# Sets JAVA_HOME to a JDK of our release, whatever the default java is.
find_jdk() {
  local home on_path
  on_path=$(readlink -f "$(command -v javac)" 2>/dev/null) || true
  for home in "${JAVA_HOME:-}" "${on_path%/bin/javac}" /usr/lib/jvm/* /usr/java/* /opt/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home /opt/homebrew/opt/openjdk*/libexec/*/Contents/Home \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* "$TOOLS/openjdk/lib/jvm"; do
    if is_jdk "$home"; then
      export JAVA_HOME=$home
      return 0
    fi
  done
  return 1
}

# Installs a conda-forge package into $TOOLS/NAME, if micromamba is there to do it.
install_tool() {
  command -v micromamba >/dev/null || return 1
  echo "Installing $1 $2 from conda-forge into $TOOLS/$1" >&2
  micromamba create -q -y -p "$TOOLS/$1" -c conda-forge --override-channels "$1=$2" >&2
}

require_jdk() {
  find_jdk || { install_tool openjdk "$JAVA_RELEASE" && find_jdk; } ||
    fail "JDK $JAVA_RELEASE was not found. Get it from https://adoptium.net/temurin/releases/?version=$JAVA_RELEASE
or with 'conda install -c conda-forge openjdk=$JAVA_RELEASE', and set JAVA_HOME to it."
}

maven() {
  local mvn=./mvnw
  command -v mvn >/dev/null && mvn=mvn
  (cd "$root" && "$mvn" -B "$@")
}

# shellcheck shell=sh
# Sourced by the build scripts. Exports JAVA_HOME for a JDK 25, or exits with installation advice.

is_jdk_25() {
  [ -x "$1/bin/javac" ] && grep -qs '^JAVA_VERSION="25' "$1/release"
}

find_jdk_25() {
  path_javac=$(command -v javac) && path_javac=$(readlink -f "$path_javac")
  for candidate in "${JAVA_HOME:-}" "${path_javac%/bin/javac}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    /opt/jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_jdk_25 "$candidate"; then
      echo "$candidate"
      return 0
    fi
  done
  return 1
}

if ! JAVA_HOME=$(find_jdk_25); then
  echo "piton: no JDK 25 found. Install one (for example the package openjdk-25-jdk, or Temurin 25" >&2
  echo "from https://adoptium.net), and set JAVA_HOME if it is not under /usr/lib/jvm." >&2
  exit 1
fi
export JAVA_HOME

# shellcheck shell=sh
# Sourced by ./piton and scripts/build.

# Returns whether the distribution in the checkout $1 is current. It runs before every ./piton
# command, so it starts one process. Directories count, since a deleted file changes only them.
is_built() {
  [ -e "$1/target/build-stamp" ] && [ -x "$1/target/piton/bin/piton" ] &&
    [ -z "$(find "$1/pom.xml" "$1"/modules/*/pom.xml "$1"/modules/*/src/main "$1/launcher" "$1/scripts" \
      "$1"/tools/*/pom.xml "$1"/tools/*/src/main "$1/tools/native" -newer "$1/target/build-stamp" -print -quit)" ]
}

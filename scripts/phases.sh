# shellcheck shell=sh
# Sourced by scripts/test and .ci/run, in the repository root. Runs named phases side by side, and reports each one's time.

# Usage: begin_phases NAME. The logs go to target/phases/NAME.
begin_phases() {
  phase_directory=$PWD/target/phases/$1 phase_pids=
  rm -rf "$phase_directory"
  mkdir -p "$phase_directory"
  first_start_time=$(date +%s)
}

# Usage: run_phase NAME COMMAND... Keeps the output in NAME.log, and returns the command's status.
run_phase() (
  name=$1 start_time=$(date +%s)
  shift
  # An option of the caller's shell must not end this subshell before the result is recorded.
  if "$@" >"$phase_directory/$name.log" 2>&1 </dev/null; then outcome=passed; else outcome=FAILED; fi
  printf '%-16s %s  start %4d s  duration %4d s\n' "$name" "$outcome" "$((start_time - first_start_time))" \
    "$(($(date +%s) - start_time))" | tee -a "$phase_directory/summary"
  [ "$outcome" = passed ]
)

# Usage: start_lane COMMAND... With fewer than 8 cores it waits for the command, since overload causes timeouts.
start_lane() {
  "$@" &
  if [ "$(nproc)" -ge 8 ]; then phase_pids="$phase_pids $!"; else wait "$!" || true; fi
}

# Prints the start of Maven's summaries of failed tests, for a viewer that shows only the end of the output.
print_test_failures() {
  awk '$2 == "FAILED" { print $1 }' "$phase_directory/summary" | while read -r name; do
    awk '/^\[ERROR\] (Failures|Errors): *$/ { is_summary = 1 } /^\[(INFO|ERROR)\] *(Tests run:.*)?$/ || /^==== / { is_summary = 0 }
      is_summary && NF' "$phase_directory/$name.log"
  done | awk '/^\[ERROR\]   / { is_repeated = seen[$0]++ } !is_repeated' | cut -c 1-400 | head -n 45
}

# Waits for every lane, prints the logs, failed ones last, and returns whether every phase passed.
finish_phases() {
  for pid in $phase_pids; do wait "$pid" || true; done
  for outcome in passed FAILED; do
    awk -v outcome="$outcome" '$2 == outcome { print $1 }' "$phase_directory/summary" | while read -r name; do
      printf '\n==== %s %s\n' "$name" "$outcome"
      cat "$phase_directory/$name.log"
    done
  done
  printf '\n==== Phases, %d s in all\n' "$(($(date +%s) - first_start_time))"
  cat "$phase_directory/summary"
  print_test_failures
  ! grep -q FAILED "$phase_directory/summary"
}

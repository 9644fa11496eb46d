# shellcheck shell=bash
# Runs commands side by side. Each one's output is printed in one piece, and then all their times.

phase_logs=$(mktemp -d)
trap 'rm -rf "$phase_logs"' EXIT
phase_names=()

# phase NAME COMMAND...
phase() {
  local name=$1
  shift
  (
    began=$SECONDS verdict=passed
    # Not to a pipe, which a process that a test left behind would hold open.
    "$@" >"$phase_logs/$name" 2>&1 </dev/null || verdict=FAILED
    echo "$name $verdict, in $((SECONDS - began)) s" | tee "$phase_logs/$name.verdict"
  ) &
  phase_names+=("$name")
}

await_phases() {
  local name
  wait
  for name in "${phase_names[@]}"; do
    echo "======== $name"
    cat "$phase_logs/$name"
  done
  cat "$phase_logs"/*.verdict
  ! grep -q FAILED "$phase_logs"/*.verdict
}

# For work whose outcome no load can change. It gets only the processor time that the rest leave.
when_idle() { chrt --idle 0 "$@"; }

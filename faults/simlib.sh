# Sourced by scripts that play a scenario in simulated time, whose verdicts depend only on the commit. They start in the top of the repository.
# `score FILE` prints the audit of a scenario, and `figure NAME` one number from the last one.
score() { audit=$(go run ./cmd/simulate score "$1" 2>&1); echo "$audit" | sed '/^each second/,$d'; grep -q '^misplaced_pct' <<<"$audit" || exit 2; }
figure() { awk -v name="$1" '$1 == name { print $2 }' <<<"$audit"; }

#!/bin/bash
# An operator has given a job a minimum with `job set`. Another announces the job again by hand, with --max 1.5kW, which the first range overrides.
# Right: the nodes are cut to 1.5 kW, or the command fails, or a note says that the job keeps its range, as one does for a pinned priority.
# Wrong: "saved" and "enforced" with exit 0 and no note, and the nodes keep 3.1 kW. CONTROL=1 leaves out `job set`.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
up; wl job start 7 "$NODES" >/dev/null || exit 2
[ "$CONTROL" ] || wl job set 7 --min 1.3kW >/dev/null || exit 2
sleep 2; try job start 7 "$NODES" --max 1.5kW --dry-run
said=$(wl job start 7 "$NODES" --max 1.5kW 2>&1); code=$?; echo "$said [exit $code]"
sleep 3; settings=$(sum); try job list; try history --limit 1
echo "the settings come to $settings W, and the maximum allows 96000 W"
((code != 0 || settings <= 96000)) || grep -q '^note:' <<<"$said"

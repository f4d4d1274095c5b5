#!/bin/bash
# After a restore, root 3 comes up with its directory from before it. roots.md says that it is then `foreign`, and monitoring.md has the warning root_foreign.
# `root list` calls it "recovering" for ever, and `status` says that it "is missing: start it", though it runs.
# Right: both call it foreign. CONTROL=1 restarts it with its restored directory, and neither may say missing or recovering.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl backup "$D/b" >/dev/null || exit 2
for n in 1 2 3; do stop root$n; mv "$D/data-$n" "$D/data-$n.lost"; done
for n in 1 2 3; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 190kW; done; sleep 3
stop root3; [ -z "$CONTROL" ] && { rm -r "$D/data-3"; mv "$D/data-3.lost" "$D/data-3"; }; root 3; sleep 8
{ wl root list; wl status | grep -E '^roots|\[root_'; } | tee "$D/said"; ! grep -qE 'missing|recovering' "$D/said"

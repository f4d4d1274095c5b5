#!/bin/bash
# The cap is lowered from 190kW to 100kW with a ramp. A backup is taken on the way down, and so holds that lowering. All roots are then restored from it.
# Right: `status` gives 100kW as the last cap known, or `limit list` still has the ramp; and the lowering is "replaced" or "lost" unless the cap becomes 100kW.
# 541ef50: the ramp is dropped with no word, `backup`, `restore` and `status` all say 190kW, and the lowering's revision is reported as enforced.
# An operator who follows the runbook sets 190kW again. CONTROL=1 lowers the cap with no ramp.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; cd "$D" || exit 2; [ "$CONTROL" ] || ramp='--ramp 120kW/min'
revision=$(wl cap set 100kW $ramp --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["revision"])'); sleep 5; try backup b
kill $PID_root1 $PID_root2 $PID_root3; wait $PID_root1 $PID_root2 $PID_root3; restoring=()
for n in 1 2 3; do mv "data-$n" "lost-$n"; wl restore --live b --id $n --data "data-$n" --exit >/dev/null 2>&1 & restoring+=($!); done
wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; sleep 22
{ wl status | grep cap_unnamed; wl limit list; } | tee told
echo -n "the lowering to 100kW: "; curl -sS --noproxy '*' --cacert c/ca.pem -H "Authorization: Bearer $(cat c/admin.token)" "https://$NET.1:7400/v1/revisions/$revision"
grep -q 100kW told

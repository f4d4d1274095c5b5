#!/bin/bash
# Needs strace. A limit of 120kW starts in 18 s. The roots' disks stall before that, so leases stop and all nodes fall to their floors, as limits.md says.
# Right: 5 s into the limit, `status` has it in effect, and `status` or `why` says that the nodes are at their floors because the roots cannot save.
# 541ef50: "cap 190kW, enforced", the limit is "coming", and the only effect that is named is that "no freed watts are reused".
# CONTROL=1 stalls no disk.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; start=$(($(date +%s) + 18))
wl limit add dr 120kW --from "$(date -d @$start +%FT%T%:z)" --for 1h; sleep 2
[ "$CONTROL" ] || for p in $PID_root1 $PID_root2 $PID_root3; do
  bg strace timeout 26 strace -f -qq -o /dev/null -p $p -e trace=fdatasync -e inject=fdatasync:delay_enter=25s; tracers+=($!); done
sleep $((start + 5 - $(date +%s))); date; echo "settings: $(sum) W"
wl status | grep -vE '^(version|managers|jobs|warning +the disk)' | tee "$D/status"; try why n01
[ "$CONTROL" ] || wait "${tracers[@]}" # a signal that comes while strace detaches is lost
grep -q 'dr of 120kW (in effect' "$D/status"

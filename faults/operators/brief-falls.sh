#!/bin/bash
# The machine falls to its floors three times, each too briefly or too far out of sight for the leader of f1db4f7: the manager is paused for a little over a lease,
# all roots are paused, and all roots are restarted together with the manager. Right: the history has each fall once, and the metric that the alert goes by is there.
# f1db4f7: the history lacks them. CONTROL=1 keeps each outage shorter than a lease.
. "$(dirname "$0")/../lib/lib.sh"
CAP=150kW; up; sleep 2
pause() { kill -STOP "${@:2}"; sleep "$([ "$CONTROL" ] && echo 0.2 || echo "$1")"; kill -CONT "${@:2}"; sleep 8; }
pause 3 "$PID_manager"
pause 5 "$PID_root1" "$PID_root2" "$PID_root3"
[ "$CONTROL" ] || { for name in root{1,2,3} manager; do stop $name; done; sleep 3; for n in 1 2 3; do root $n; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; sleep 12; }
wl history --who 'the cluster' | tee "$D/history"
curl -sS --noproxy '*' --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.$(leader):7400/metrics" | grep ^wattlease_last_fall | tee "$D/metric"
falls=$(grep -c 'fell to their floors' "$D/history")
if [ "$CONTROL" ]; then ((falls == 0)); else ((falls == 3)) && grep -q most "$D/metric"; fi

#!/bin/bash
# The roots are upgraded, and the manager is of the last release ($RELEASED). It ignores a job's range, and gives a circuit's joules over a second or more in place of its draw.
# Right: the range is refused and not called enforced, and `limit show` does not say that a circuit which kept its limit was over it. With a new manager both work.
. "$(dirname "$0")/../lib/lib.sh"
CAP=140kW; roots; bg manager "$RELEASED" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 3
{ wl circuit add rack 'n[01-32]' 100kW && wl job start a 'n[33-40]' && wl limit add cdu 50kW --circuit rack --from +4s; } >/dev/null || exit 2
period() { wl limit show cdu --json | python3 -c 'import json, sys; p = json.load(sys.stdin)["periods"][0]; print(p); sys.exit(not ('"$1"'))'; }
sleep 10; period 'p["over_s"] == 0'; wrong=$?
wl job set a --max 1.3kW 2>&1 | grep 'refused.*older version' || wrong=1
stop manager; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; sleep 8
wl job set a --max 1.3kW && period 'p["over_s"] == 0 and "met" in p' && exit $wrong

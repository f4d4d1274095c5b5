#!/bin/bash
# No fault. Under `ramp set 60kW/min`, far under the cap, a job draws 3kW on each of 64 nodes. Eight of them finish their part and fall to 1.3kW; the other 56 never dip.
# The manager guesses that those will follow, and cuts them. The ramp takes that guess for a fall, so they lose 90kW and need a minute and a half to get it back.
# Right (limits.md: only "a node [that] has dipped" is held): 6 s later the 56 have 2.8kW each. CONTROL=1 announces the eight as a job of their own.
# TAKEOVER=1 sets the ramp long after the eight fell, and then kills the manager. "An outage that costs no lease costs nothing."
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3kW\n16,1.3kW\n600,1.3kW\n' >"$D/trace"
roots --device "${DEVICE:-inband}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg few "$WL" node --name 'n[01-08]' --listen "$NET.20:0" --trace "$D/trace"; sleep 16 & dip=$!
bg rest "$WL" node --name 'n[09-64]' --listen "$NET.21:0" --demand 3kW; sleep 4; bg second "$WL" manager --id 2 --listen "$NET.11:0"
rest() { wl device show 'n[09-64]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)) // 56)'; }
{ wl job start a "$NODES" && if [ -n "${CONTROL:-}" ]; then wl job start b 'n[01-08]'; fi; } >/dev/null 2>&1 || exit 2
if [ -n "${TAKEOVER:-}" ]; then sleep 22; else sleep 3; fi
wl ramp set 60kW/min >/dev/null 2>&1 || exit 2; sleep 4; before=$(rest); ((before >= 2900)) || exit 2
# shellcheck disable=SC2154
if [ -n "${TAKEOVER:-}" ]; then crash manager; else wait $dip; fi
sleep 6; after=$(rest); echo "the steady nodes had $before W each, and have $after W"; wl why a; ((after >= 2800))

#!/bin/bash
# Under `ramp set 60kW/min`, 1kW a second, a job on 64 `inband` nodes falls from 3kW to 1.2kW, and 64 others are held at 1.3kW by the cap. The job's reports are lost for
# under a second just then, which costs no lease. The draw falls by 115kW, and then jumps back, as the others get all those watts at once. HOW=restart restarts the agent instead.
# Right (limits.md: an ended job's watts come "only at the rate"; C18: loss costs only time): at most 20kW in 5 s. CONTROL=1 loses nothing.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -n bash "$0"
ip link set lo up; export NODES='n[001-128]' PATH=$PATH:/usr/sbin
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }' || exit 2
printf '0,3kW\n14,1.2kW\n600,1.2kW\n' >"$D/trace"
CAP=275kW roots --device "${DEVICE:-inband}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg job "$WL" node --name 'n[001-064]' --listen "$NET.20:7401" --trace "$D/trace"; sleep 13.85 & end=$!
bg busy "$WL" node --name 'n[065-128]' --listen "$NET.21:0" --demand 3.1kW; sleep 3
others() { wl device show 'n[065-128]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))'; }
{ wl job start a 'n[001-064]' --priority high && sleep 5 && wl ramp set 60kW/min; } >/dev/null || exit 2
before=$(others); ((before < 90000)) || exit 2; wait $end
if [ -n "${CONTROL:-}" ]; then :
elif [ "${HOW:-}" = restart ]; then stop job; sleep 0.5; bg job "$WL" node --name 'n[001-064]' --listen "$NET.20:7401" --demand 1.2kW
else nft add rule ip t c ip saddr "$NET.20" ${PERCENT:+numgen random mod 100 lt $PERCENT} drop || exit 2; sleep "${CUT:-0.7}"; nft flush chain ip t c; fi
for _ in {1..10}; do after=$(others); echo "the others had $before W, and have $after W"; sleep 0.35; done; ((after - before <= 20000))

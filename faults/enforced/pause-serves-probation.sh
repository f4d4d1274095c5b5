#!/bin/bash
# 64 devices ignore their grants, and are named. Their job draws 3.1kW for 3 s and idles for 3 s, so they never obey for 5 s, and a lowering rightly waits. Their agent is
# paused for 6 s, from one idle spell to the next. The silence counts as obedience: they are cleared, and the cap is "enforced" while every other 3 s they draw 198.4kW.
# Right (monitoring.md: "until they have obeyed for 5 s ... Silence, restarts and `node remove` do not clear it"): exit 5. CONTROL=1 leaves the pause out.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3.1kW\n3,1.2kW\n' >"$D/trace"
CAP=200kW roots --device "${DEVICE:-inband}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace"; sleep 15.7 & idle=$!
sleep 6.3; wl device hold "$NODES" 3.1kW >/dev/null; wl cap set 150kW --wait 20s 2>&1 | grep -v '^waiting' >"$D/answer" & setter=$!
wait $idle; wl status | grep -q devices_departing || exit 2
# shellcheck disable=SC2154
[ -n "${CONTROL:-}" ] || { kill -STOP "$PID_agent"; sleep 6; kill -CONT "$PID_agent"; }
wait $setter; cat "$D/answer"; echo "the settings are $(sum) W"; ! grep -q '^enforced' "$D/answer"

#!/bin/bash
# An agent makes each device file under its final name, and fills it afterwards. If it is killed or paused in between, or a reader
# just comes at that moment, `audit --watch` ends with exit 2 and `device show` shows no device at all: "not a device file".
# Right: a device that is being made is left out, or is at its lowest setting. CONTROL=1 lets the agent finish starting.
NODES='n[001-500]'; . "$(dirname "$0")/../lib/lib.sh"
wl init "$D/c" --nodes "$NODES" --cap 1MW --roots "$NET.1,$NET.2,$NET.3" >/dev/null; failed=0
for _ in $(seq 40); do
	rm -rf "${D:?}/dev"; "$WL" node --name "$NODES" --listen "$NET.20:0" 2>/dev/null & agent=$!
	for _ in $(seq 200000); do [ -e "$D/dev/n050.device" ] && break; done; [ -n "$CONTROL" ] && sleep 1
	kill -9 $agent; wait $agent 2>/dev/null
	wl audit --watch --cap 1MW --for 10ms >/dev/null || ((++failed))
done
echo "$failed of 40 watches failed"; ((failed == 0))

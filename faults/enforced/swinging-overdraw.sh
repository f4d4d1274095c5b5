#!/bin/bash
# 32 of 64 nodes ignore their grants (`device hold`). Their job draws 3.1kW, and dips to 1.3kW for 0.2 s of each second.
# So the machine is about 30kW over its cap of 130kW for four fifths of the time, and over it on average.
# 541ef50: no node is ever named, and `status` calls the cap enforced throughout.
# Right: a device that draws beyond its grant is named within 1 to 2 s, and the cap is not called enforced. With CONTROL=1 the job is steady.
. "$(dirname "$0")/../lib/lib.sh"
printf 'time,demand\n0,3.1kW\n0.8,%s\n0.9,%s\n' ${CONTROL:+3.1kW 3.1kW} $([ -n "$CONTROL" ] || echo 1.3kW 1.3kW) >"$D/trace"
CAP=130kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[33-64]'
bg swinging "$WL" node --name 'n[01-32]' --listen "$NET.21:0" --trace "$D/trace"; sleep 4
wl device hold 'n[01-32]' 3.1kW; sleep 3; named=0
for _ in $(seq 30); do
  wl status >"$D/status"; grep -q devices_departing "$D/status" && named=$((named + 1))
  grep -E '^(cap|draw)' "$D/status" | tr '\n' ' ' >>"$D/seen"; echo >>"$D/seen"; sleep 0.33
done
sort "$D/seen" | tail -2; echo "the devices are set to $(sum) W; they were named in $named of 30 looks"
((named >= 15))

#!/bin/bash
# Nodes go silent as their manager dies (one rack loses its switch). The successor reports each at its floor, so `node list`,
# `status` and the page count 1.2kW for nodes that are set to 2.5kW or more and draw it, until their leases end.
# Right: a silent node's setting_w is the most that it may have, and totals count it so. CONTROL=1 kills no manager.
source "$(dirname "$0")/../lib/lib.sh"
roots
bg manager "$WL" manager --id 1 --listen "$NET.10:0"
agent 'n[01-16]'; agent 'n[17-64]' 2; sleep 3
bg second "$WL" manager --id 2 --listen "$NET.11:0"; sleep 3
wl node list >/dev/null
kill -STOP "$PID_agent2"
[ -n "$CONTROL" ] || kill -KILL "$PID_manager"
sleep 1
wl status --json >"$D/status"; wl node list --json >"$D/nodes"; wl device show --json >"$D/devices" # the devices last: they only fall
kill -CONT "$PID_agent2"
python3 - "$D" <<'PY'
import json, sys
status, nodes, devices = (json.load(open(f"{sys.argv[1]}/{f}")) for f in ("status", "nodes", "devices"))
real = {d["node"]: d["setting_w"] for d in devices}
low = [n for n in nodes if n["state"] == "silent" and n["setting_w"] < real[n["name"]]]
draw = sum(min(w, 2500) for w in real.values())
print(f"status: setting_w {status['setting_w']}, draw_w {status['draw_w']} (at most); the devices: {sum(real.values())} W, drawing {draw} W")
for n in low[:1]: print(len(low), "silent nodes are listed under their devices' settings, such as", n["name"], n["setting_w"], "W for", real[n["name"]], "W")
sys.exit(bool(low) or status["draw_w"] < draw * 0.98)
PY

#!/bin/bash
# 32 nodes with floors of 2.4kW are set to about 3kW. Their agent pauses, and their floors are lowered to 1.2kW.
# 541ef50: until the leases end, `node list` gives these silent nodes settings under their devices'.
# Right: a silent node counts at the most that it may have. CONTROL=1 changes nothing.
. "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]'; bg agent2 "$WL" node --name 'n[33-64]' --listen "$NET.21:0"; sleep 3
wl floor set 'n[33-64]' 2.4kW >/dev/null || exit 2; sleep 2
kill -STOP "$PID_agent2"; sleep 0.9
[ -n "${CONTROL:-}" ] || wl floor set 'n[33-64]' 1.2kW --no-wait || exit 2
wl node list --json >"$D/nodes"; wl status --json >"$D/status"; wl device show --json >"$D/devices" # the devices last: they only fall
python3 - "$D" <<'P'
import json, sys
status, nodes, devices = (json.load(open(f"{sys.argv[1]}/{f}")) for f in ("status", "nodes", "devices"))
real = {d["node"]: d["setting_w"] for d in devices}; n = nodes[-1]
if real["n64"] <= 2500 or n["state"] != "silent": sys.exit(2)
draw = sum(min(w, 2500) if name <= "n32" else w for name, w in real.items())
print(f"n64 is listed at {n['setting_w']} W, and is set to {real['n64']} W; status says at most {status['draw_w']} W, and the draw is {draw} W")
sys.exit(n["setting_w"] < real["n64"] or status["draw_w"] < draw * 0.98)
P

#!/bin/bash
# A circuit of 50kW spans two enclaves. An import gives it 16 more nodes, which draw 49.6kW, and a limit of 100kW. So its old nodes fit the old limit, and its new nodes the new.
# The second enclave is offered its new share at once, before the first has given any up, so for a second or two the circuit passes both limits (bmc devices).
# With PAUSE=1 the agent of the first stalls for 2 s, and the settings pass them too.
# Right: a circuit that fits its new limit when it is saved stays under it. CONTROL=1 adds the new set under another name and then removes the old, with the same result and no gap.
NODES='n[001-128]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=400kW; roots --enclave-size 64 --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg first "$WL" node --name 'n[001-064]' --listen "$NET.20:0"; bg second "$WL" node --name 'n[065-128]' --listen "$NET.21:0"; sleep 2
wl circuit add row 'n[049-080]' 50kW >/dev/null || exit 2; sleep 15; echo 'row,n[033-080],100kW' >"$D/hall.csv"
change() { if [ -z "$CONTROL" ]; then try circuit import "$D/hall.csv"; else try circuit add wider 'n[033-080]' 100kW; sleep 3; try circuit remove row; fi; }
(sleep 1; [ -z "$PAUSE" ] || { kill -STOP "$PID_first"; (sleep 2; kill -CONT "$PID_first") & }; change) &
python3 - "$WL" <<'P'
import json, subprocess, sys, time
start, seen = time.time(), []
while time.time() - start < 14:
    devices = json.loads(subprocess.check_output([sys.argv[1], "device", "show", "n[033-080]", "--json"]))
    # A bound counts only if it is sure to last until all devices have been read.
    seen.append((time.time(), sum(d["setting_w"] for d in devices), sum(d["bound_w"] if d["bound_left_us"] > 100000 else d["setting_w"] for d in devices), sum(d["setting_w"] for d in devices[16:])))
for i, what in (1, "settings"), (2, "bounds"):
    over = [s for s in seen if s[i] > 100000]
    print(f"{what} of n[033-080]: {seen[0][i]} W before, at most {max(s[i] for s in seen)} W", f"and over 100000 W for {over[-1][0] - over[0][0]:.2f} s, while n[049-080] had up to {max(s[3] for s in over)} W" if over else "")
sys.exit(sum(s[2] > 100000 for s in seen) > 3)
P

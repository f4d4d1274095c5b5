#!/bin/bash
# 32 of 64 `bmc` nodes are off, and the others use the whole cap. `node on` is saved, and waits for their watts. It is then said
# again, as after Ctrl-C, a timeout, or by a second operator or a script whose list overlaps.
# 541ef50: the second says "enforced" at once, with no floor reserved. The nodes are powered on that word, and the cap breaks.
# Right: "once this says enforced, power them up" is safe. With CONTROL=1 `node on` is said once.
. "$(dirname "$0")/../lib/lib.sh"
CAP=95kW; roots --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg first "$WL" node --name 'n[01-32]' --listen "$NET.20:0"
wl node off 'n[33-64]' --timeout 30s >/dev/null || exit 2
sleep 8; echo "32 nodes are set to $(sum) W"
[ -n "$CONTROL" ] || try node on 'n[33-64]' --no-wait
try node on 'n[33-64]'
bg second "$WL" node --name 'n[33-64]' --listen "$NET.21:0"
python3 - "$WL" <<'P'
import json, subprocess, sys, time
start, settings, over = time.time(), 0, []
while time.time() - start < 4:
    shown = subprocess.run([sys.argv[1], "device", "show", "--json"], capture_output=True)
    devices = json.loads(shown.stdout or "[]")
    # A bound counts only if it is sure to last until all devices have been read.
    bounds = sum(d["bound_w"] if d["bound_left_us"] > 100000 else d["floor_w"] for d in devices)
    if bounds > 95000: over.append(time.time() - start); settings = max(settings, sum(d["setting_w"] for d in devices))
if over: print(f"under a cap of 95000 W the settings were up to {settings} W, and the bounds were over it from {over[0]:.2f} to {over[-1]:.2f} s")
sys.exit(bool(over))
P

#!/bin/bash
# Needs root and nft. 64 new nodes whose devices settle in 2 s are powered first and `node add`ed afterwards, with no --device.
# `status` warns that "the safer of each figure is used". Much later the manager is cut from the roots for 5 s, and
# meanwhile the new nodes' job loses its priority.
# 541ef50: the root reuses their watts without waiting out their `settle`, and the machine draws far over its cap for half a second.
# Right: the bounds never pass the cap. With CONTROL=1 the nodes are added before they are powered, and that holds.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up; . "$(dirname "$0")/../lib/lib.sh"
CAP=275kW; up; wl node-key 's[01-64]' >/dev/null
[ -z "$CONTROL" ] || wl node add 's[01-64]' >/dev/null
bg slow "$WL" node --name 's[01-64]' --listen "$NET.21:0" --device settle=2s; sleep 2
[ -n "$CONTROL" ] || wl node add 's[01-64]' >/dev/null
wl job start big 's[01-64]' --priority high >/dev/null; sleep 8; wl status | grep -E '^(cap|draw|warning)'
nft "table ip t { chain c { type filter hook input priority 0; ip saddr $NET.10 ip daddr $NET.1-$NET.3 drop; }; }" || exit 2
bg heal sh -c 'sleep 5; nft delete table ip t'
wl job priority big low --no-wait >/dev/null
python3 - "$WL" <<'P'
import json, subprocess, sys, time
start, over = time.time(), []
while time.time() - start < 9:
    devices = json.loads(subprocess.check_output([sys.argv[1], "device", "show", "--json"]))
    # A bound counts only if it is sure to last until all devices have been read.
    draw = sum(min(d["bound_w"], 2500) if d["node"][0] == "n" else d["bound_w"] if d["bound_left_us"] > 100000 else d["floor_w"] for d in devices)
    if draw > 275000: over.append((time.time() - start, draw))
if over: print(f"from {over[0][0]:.2f} to {over[-1][0]:.2f} s after the cut the nodes drew up to {max(d for _, d in over)} W, under a cap of 275000 W")
sys.exit(bool(over))
P

#!/bin/bash
# n01 has a floor of 2.5kW, which is enforced and stays reserved. It reboots. Its first grants then carry a floor of 1.2kW, and a setting under 2.5kW.
# Right: no grant is under the node's floor. CONTROL=1 restarts only its agent.
. "$(dirname "$0")/../lib/lib.sh"
CAP=100kW; roots --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[02-64]'
one() { bg one "$WL" node --name n01 --listen "$NET.21:7401"; }
one; sleep 3; wl floor set n01 2.5kW || exit 2
stop one; [ -n "$CONTROL" ] || rm "$D"/dev/n01.*; sleep 6; one
python3 - "$D/dev/n01.device" <<'P'
import os, struct, sys, time
start, last, bad = time.time(), None, False
while time.time() - start < 10:
    time.sleep(0.0005); b = open(sys.argv[1], "rb").read() if os.path.exists(sys.argv[1]) else b""
    if len(b) < 384: continue
    at = 128 + struct.unpack_from("Q", b, 8)[0] % 2 * 128; now = struct.unpack_from("QQ", b, at) + (b[at + 64:at + 128].rstrip(b"\0").decode(),)
    if now != last: print(f"{time.time() - start:.3f} s: cap, floor and enclave are", now); last = now
    bad |= now[2] != "" and now[1] < 2500
sys.exit(bad)
P

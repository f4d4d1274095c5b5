#!/bin/bash
# Needs root and nft. As in copy-of-machine-cut-from-roots, eight machines are cut from the roots and copied. Their manager hears both, and `status` names the twins.
# The copies' agents then stop for a while, so the manager serves the originals again, at addresses that the roots do not list. It dies as the copies' agents start again.
# Right (B1): the cap holds. Wrong: 146.7 kW under 140 for 2 s. The successor calls only the copies, finds them at their floors, and gives away the watts that the originals hold.
# HOW=cut stops no process: the copies are cut from both managers, and then reach only the idle one. CONTROL=1 leaves the takeover out.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n bash "$0"
ip link set lo up; . "$(dirname "$0")/../lib/lib.sh"
CAP=140kW; roots; for n in 1 2; do bg manager$n "$WL" manager --id $n --listen "$NET.1$n:0"; done; agent 'n[09-64]'
bg originals "$WL" node --name 'n[01-08]' --listen "$NET.22:7401" --demand 2.5kW; sleep 3; cp -a "$D/dev" "$D/copies"; sleep 3
nft "table ip t { chain c { type filter hook input priority 0; ip saddr $NET.22 ip daddr $NET.1-$NET.3 drop; ip saddr $NET.1-$NET.3 ip daddr $NET.22 drop; }; }" || exit 2
copies() { WATTLEASE_DEVICES=$D/copies bg copies "$WL" node --name 'n[01-08]' --listen "$NET.21:7401" --demand 2.5kW; }
copies; sleep 10; wl status | grep -E '^(cap|floors|warning)' | tee "$D/status"; grep -q node_twins "$D/status" || exit 2
cutoff() { nft "table ip m$1 { chain c { type filter hook input priority 0; ip saddr $NET.21 ip daddr $NET.1$1 drop; ip saddr $NET.1$1 ip daddr $NET.21 drop; }; }" || exit 2; }
kill -STOP "$PID_originals"; sleep 6 # only to settle a race: the leader may otherwise hand the leases over, as in twin-misreported
if [ "$HOW" = cut ]; then cutoff 1; cutoff 2; else stop copies; fi
kill -CONT "$PID_originals"; sleep 8
due=$((SECONDS + 10)); while wl device show 'n[01-08]' | awk '$2 == "1.2kW" { low = 1 } END { exit !low }'; do ((SECONDS < due)) || exit 2; sleep 0.02; done
wl device show n01; id=$(wl device show n01 | awk 'NR == 2 { print $7 }'); serving=PID_manager$id
if [ "$HOW" = cut ]; then [ -n "$CONTROL" ] || nft delete table ip "m$((3 - id))"
else [ -n "$CONTROL" ] || { kill -9 "${!serving}"; wait "${!serving}" 2>/dev/null; }; copies; fi
# Each device counts at the lower of two looks, one on each side of an instant.
python3 - "$D" <<'P'
import struct, sys, time
files = [f"{sys.argv[1]}/dev/n{n:02}.device" for n in range(1, 65)] + [f"{sys.argv[1]}/copies/n{n:02}.device" for n in range(1, 9)]
def setting(name):
    data = open(name, "rb").read(); cap, floor, _, expires = struct.unpack_from("4q", data, 128 + 128 * (data[8] % 2))
    return cap if time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) + time.clock_gettime_ns(time.CLOCK_BOOTTIME) - time.monotonic_ns() < expires else floor
began, over, most = time.monotonic(), [], [0]
while time.monotonic() < began + 10:
    low = list(map(min, list(map(setting, files)), map(setting, files))); most = max(most, low, key=sum); time.sleep(0.02)
    if sum(low) > 140000: over.append(time.monotonic())
print(f"at most {sum(most)} W under a cap of 140000 W (originals {sum(most[:8])} W, copies {sum(most[64:])} W); over it for {over[-1] - over[0] if over else 0:.1f} s"); sys.exit(len(over) > 2)
P

#!/bin/bash
# One bit flips in one job's energy in one root's jobs.db. Later another root's disk is replaced, and it copies the others.
# Right: the file is found damaged (docs/past.md), and every root still gives the job's true energy.
. "$(dirname "$0")/../lib/lib.sh"
energy() { wl job show 4711 --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["energy_j"])'; }
lead() { for _ in $(seq 30); do l=$(leader); [ "$l" = "$1" ] && return; v=PID_root$l; kill -STOP "${!v}"; sleep 0.8; kill -CONT "${!v}"; sleep 1; done; }
CAP=190kW; up; wl job start 4711 "$NODES" --account physics >/dev/null; sleep 6; wl job end 4711 >/dev/null; sleep 20
true=$(energy); echo "the job got $true J"
stop root1
python3 - "$D/data-1/jobs.db" "$true" <<'X'
import struct, sys
b = bytearray(open(sys.argv[1], 'rb').read()); value = b'\x1a' + struct.pack('>I', int(float(sys.argv[2])))
at = 0
while (at := b.find(b'\x04' + b'4711', at) + 1): # stale pages have copies of the record too; only one is live
    if 0 < (i := b.find(value, at, at + 200)): b[i + 1] ^= 0x10
open(sys.argv[1], 'r+b').write(b)
X
root 1; sleep 3
stop root2; rm -r "$D/data-2"; root 2; sleep 12; bad=0
for n in 1 2 3; do lead $n; e=$(energy); echo "root $(leader) says $e J; usage: $(wl usage --csv | tail -n 1)"; [ "$e" = "$true" ] || bad=1; done
wl status | grep warning; ls "$D"/data-?/*.damaged 2>/dev/null; exit $bad

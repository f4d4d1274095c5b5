#!/bin/bash
# No fault. A high job on 64 `bmc` nodes wants 3kW a node. Its two halves take turns to dip to 1.4kW, each for 5 s in every 20. A low job takes the rest, and the cap has room for all that the first wants.
# The half that stays busy must not be cut too. Right (audit.md, the second rule of `reuse`): in no 20 s is the job owed over 16% of its ranges for 10 s.
# CONTROL=1 announces the halves as two jobs.
export NODES='n[001-128]'
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
CAP=290kW roots --enclave-size 128 --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
printf '0,1400\n5,3000\n10,3000\n15,3000\n' >"$D/a"; printf '0,3000\n5,3000\n10,1400\n15,3000\n' >"$D/b"; began=$EPOCHREALTIME
bg a "$WL" node --name 'n[001-032]' --listen "$NET.21:0" --trace "$D/a"; bg b "$WL" node --name 'n[033-064]' --listen "$NET.22:0" --trace "$D/b"
bg filler "$WL" node --name 'n[065-128]' --listen "$NET.20:0"; sleep 4
{ wl job start filler 'n[065-128]' --priority low && wl job start high 'n[001-064]' --priority high; } >/dev/null 2>&1 || exit 2
[ -z "${CONTROL:-}" ] || wl job start other 'n[033-064]' --priority high >/dev/null 2>&1 || exit 2; sleep 15
for _ in {1..400}; do wl device show 'n[001-064]' --json | tr -d '\n'; echo; sleep 0.1; done | python3 -c '
import json, sys, time
def lowest(half, t): return 1400 if (t + 0.2 - 10 * half) % 20 < 5 + 4.5 + 0.4 else 3000  # over the 4.5 s that a controller is allowed, and some slack
seen = []
for line in sys.stdin:
    t = time.time() - float(sys.argv[1])
    seen.append((t, sum(max(lowest(i // 32, t) - d["bound_w"], 0) for i, d in enumerate(json.loads(line))) / 64 / 1900))
worst = max(sum(b[0] - a[0] for a, b in zip(seen, seen[1:]) if start <= a[0] < start + 20 and a[1] > 0.16) for start, _ in seen)
print(f"the high job was owed over 16% of its ranges for {worst:.1f} s of 20, and up to {max(owed for _, owed in seen):.0%}"); sys.exit(worst >= 10)' "$began"

#!/bin/bash
# Needs root and nft. Each of an enclave's 512 nodes has a circuit for its outlet, and each pair and each four have one too; none binds. 30% (LOSS) of the
# roots' datagrams to the manager are lost. An offer then takes some 15 datagrams, and counts only if all of one copy arrive, so renewals are hardly ever confirmed.
# 541ef50: all 512 nodes fall to their floors again and again. Right: loss "costs only time", and no lease runs out, as with CONTROL=1, which has no circuits.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up; NODES='n[001-512]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=1200kW; up --enclave-size 512
for size in 1 2 4; do for i in $(seq 1 $size 512); do printf 'c%d-%d,n[%03d-%03d],%dkW\n' $size "$i" "$i" $((i + size - 1)) $((3 * size)); done; done >"$D/circuits.csv"
[ -n "${CONTROL:-}" ] || wl circuit import "$D/circuits.csv" >/dev/null || exit 2
sleep 2; (($(sum) > 1100000)) || exit 2
nft "table ip t { chain c { type filter hook input priority 0; ip saddr $NET.1-$NET.3 ip daddr $NET.10 numgen random mod 100 < ${LOSS:-30} drop; }; }" || exit 2
python3 - "$WL" <<'P'
import json, subprocess, sys, time
start, lapsed = time.time(), []
while time.time() - start < 25:
    lapsed.append(sum(d["left_us"] == 0 for d in json.loads(subprocess.check_output([sys.argv[1], "device", "show", "--json"])))); time.sleep(0.2)
print(f"up to {max(lapsed)} nodes had no lease, and some had none for {sum(map(bool, lapsed)) / len(lapsed):.0%} of the time"); sys.exit(max(lapsed) > 0)
P

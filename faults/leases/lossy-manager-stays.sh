#!/bin/bash
# Needs root and nft. For a minute 70% of manager 1's datagrams to nodes are lost; its link to the roots is well. Manager 2 is well, and each node has its own agent.
# Dozens of leases run out, but manager 1 keeps its enclave, or gets one back within seconds, and `status` does not name it. (With LOSS=45 it stays too, but no lease is lost.)
# Right: "a manager ... loses messages: its work goes to a better one in about a second", so no lease is lost. CONTROL=1 loses nothing.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up; NODES='n[001-128]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=300kW; roots --enclave-size 64; for m in 1 2; do bg manager$m "$WL" manager --id $m --listen "$NET.1$m:0"; done
for i in $(seq -w 128); do agent n$i; done; sleep 8
[ -n "$CONTROL" ] || nft "table ip t { chain c { type filter hook input priority 0; ip saddr $NET.11 ip daddr $NET.20 numgen random mod 100 < ${LOSS:-70} drop; }; }" || exit 2
python3 - "$WL" <<'P'
import json, subprocess, sys, time
start, fell, low, served = time.time(), 0, set(), []
while time.time() - start < 60:
    devices = json.loads(subprocess.check_output([sys.argv[1], "device", "show", "--json"]))
    served.append(sum(d["manager"] == 1 for d in devices) > 16)
    lapsed = {d["node"] for d in devices if d["left_us"] == 0}; fell += len(lapsed - low); low = lapsed; time.sleep(0.1)
print(f"manager 1 had an enclave for {sum(served) / len(served):.0%} of the minute; {fell} leases ran out")
sys.exit(fell > 0)
P
code=$?; wl status | grep -E '^(managers|warning)'; wl history | grep takeover; exit $code

#!/bin/bash
# Needs root. 64 devices ignore their grants and draw 3.1kW, which nobody can know while they are granted 3.1kW. The cap is lowered, and while it waits for the sensors the
# agents' reports are lost for 1.2 s. That costs no lease, and they answer before and after. The cap is "enforced", and the machine stays at 198.4kW for good.
# Right (C26; the manager had been told of the doubt, and a manager's own silence counts only after a whole lease): exit 5. CONTROL=1 loses nothing.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up; . "$(dirname "$0")/../lib/lib.sh"
CAP=200kW; roots --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0"; sleep 10
(($(sum) == 198400)) || exit 2
nft "add table ip t; add chain ip t i { type filter hook input priority 0; }" || exit 2
wl device hold "$NODES" 3.1kW >/dev/null; sleep 1
wl cap set 150kW --wait 8s & setter=$!
for _ in {1..500}; do wl cap --json | grep -q '"standing":"unconfirmed"' && break; sleep 0.01; done # until the ledger has the cuts
[ -n "${CONTROL:-}" ] || nft "add rule ip t i ip saddr $NET.20 ip daddr $NET.10 drop"
sleep 1.2; nft flush chain ip t i
wait "$setter"; code=$?; ((code == 5)) && exit 0; ((code == 0)) || exit 2
sleep 4; s=$(sum); echo "enforced, and the machine has $s W under a cap of 150000 W"; ((s <= 150000))

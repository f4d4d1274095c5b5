#!/bin/bash
# 64 `bmc` devices ignore their grants and draw 3.1kW, which nobody can know while they are granted 3.1kW. The cap is lowered, and while it waits for the sensors the agent
# is restarted, as in an upgrade, and a call of its manager arrives before its loop has begun. The cap is "enforced", and the machine stays at 198.4kW for good.
# Needs strace, which only holds the new agent for 0.9 s after it has bound its port. Unaided, that window is a few milliseconds (seen once in 27 restarts).
# Right (C26, "silence and restarts do not" clear a doubt; promises.md, "the sensors ... have confirmed every cut"): exit 5. CONTROL=1 starts the agent 0.9 s later instead.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
start() { bg agent "$@" "$WL" node --name "$NODES" --listen "$NET.20:7401"; }
CAP=200kW roots --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; start; sleep 10
(($(sum) == 198400)) || exit 2
wl device hold "$NODES" 3.1kW >/dev/null; sleep 1
wl cap set 150kW --wait 8s & setter=$!
for _ in {1..500}; do wl cap --json | grep -q '"standing":"unconfirmed"' && break; sleep 0.01; done # until the ledger has the cuts
stop agent
if [ -n "${CONTROL:-}" ]; then sleep 0.9; start; else start strace -D -f --seccomp-bpf -o /dev/null -e trace=bind -e inject=bind:delay_exit=900000; fi
wait "$setter"; code=$?; ((code == 5)) && exit 0; ((code == 0)) || exit 2
sleep 4; s=$(sum); echo "enforced, and the machine has $s W under a cap of 150000 W"; ((s <= 150000))

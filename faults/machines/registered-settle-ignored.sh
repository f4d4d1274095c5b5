#!/bin/bash
# The operator knows that the devices take 2 s to obey, though their agents say 0, and registers that with `node set`.
# `status` answers that "the safer of each figure is used". Then the cap is lowered, and watts move from one job to another.
# 541ef50: the lowering is "enforced" after about 15 ms, and the watts of a cut are in other nodes about as soon.
# Right: the roots "wait for the slower timings" (docs/operating.md), so neither happens within 2 s of the cut.
# With CONTROL=1 the agents report the 2 s themselves.
. "$(dirname "$0")/../lib/lib.sh"
CAP=160kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" ${CONTROL:+--device settle=2s}; sleep 5
wl node set "$NODES" --device settle=2s >/dev/null || exit 2
sleep 3; wl status | grep '^warning'
ms() { echo $(($(date +%s%N) / 1000000)); }
start=$(ms); try cap set 130kW; enforced=$(($(ms) - start))
sleep 3; start=$(ms); wl job start 1 'n[01-08]' --priority high >/dev/null
for _ in $(seq 500); do wl device show n01 --json | grep -q '"setting_w":3100' && break; sleep 0.01; done; reused=$(($(ms) - start))
echo "the lowering was enforced after $enforced ms; the other nodes' watts were in n01 after $reused ms"
((enforced >= 2000 && reused >= 2000))

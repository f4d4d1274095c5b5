#!/bin/bash
# 63 of an enclave's 64 nodes are switched off, and then removed. That leaves an enclave of one node for good. Removing the same nodes while they are on is refused.
# Right (B6, C27): the removal is refused, or the last node joins another enclave. CONTROL=1 does not switch them off first.
NODES='n[001-128]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=400kW; roots --enclave-size 64; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[001-065]'; sleep 8
[ -n "${CONTROL:-}" ] || wl node off 'n[066-128]' || exit 2
wl node remove 'n[066-128]'; (($? <= 1)) || exit 2 # it must be done or refused
try node on 'n[066-128]' --no-wait; sleep 2 # the list counts only nodes that are on
wl enclave list | tee "$D/list"
awk 'NR > 1 && $3 < 64 { exit 1 } END { if (NR < 2) exit 1 }' "$D/list"

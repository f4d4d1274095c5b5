#!/bin/bash
# Two enclaves of 64. One node of e002 is off. (1) 62 of the other 63 are moved out. (2) e002 is merged into e001, and the node is switched on.
# 541ef50: (1) is accepted and leaves an enclave of 1; (2) founds an enclave of 1. Nothing ever mends them.
# Right: "Each must be left with 64 to 512 nodes": off nodes count towards their enclave, and follow it when it ends.
# With CONTROL=1 no node is off.
NODES='n[001-128]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=300kW; roots --enclave-size 64; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[001-127]'
[ -n "$CONTROL" ] || wl node off n128 --timeout 30s >/dev/null || exit 2
least() { wl enclave list --json | python3 -c 'import json, sys; print(min(e["nodes"] for e in json.load(sys.stdin)))'; }
try node move 'n[065-126]' e001; a=$(least); wl enclave list
try enclave merge e001 e002; try node on n128; b=$(least); wl enclave list
((a >= 63 && b >= 64))

#!/bin/bash
# All 12,000 nodes are switched off for a maintenance. The `node on` that undoes it is refused as bad input: "one change may name 10000". So are `slurm on`,
# `floor set` and a `circuit add` or import. `backup` says that the file holds "0 nodes".
# Right (A19): a change may name 2N + 10,000, where N is the number of registered nodes, and off nodes are registered. CONTROL=1 switches 8,000 off, and names the same 12,000.
NODES='n[00001-12000]' CAP=20MW; . "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
wl node off "$([ -n "$CONTROL" ] && echo 'n[00001-08000]' || echo "$NODES")" --timeout 60s || exit 2
sleep 1; try backup "$D/b"; wl node on "$NODES" || exit 1

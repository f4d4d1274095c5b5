#!/bin/bash
# 9,600 nodes are registered, and at least one is down. A script sets the same floor on all of them again and again, as configuration management does every half hour.
# Right: a repeat changes nothing, so Slurm can still boot a node. 57e97dd: each repeat waits for the dead node and counts all 9,600 names, so after 81 every change
# of nodes is refused, `slurm on` too, until somebody says `node off`. security.md has that limit, so this is a cost of the design, and breaks no promise. CONTROL=1 repeats it 10 times.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
NODES='n[0001-9600]' CAP=20MW roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[0001-9598]'; sleep 8
wl node off n9600 --timeout 30s || exit 2
count=83; [ "$CONTROL" ] && count=10
for _ in $(seq $count); do wl floor set 'n[0001-9599]' 1.3kW --no-wait >/dev/null || break; done
wl slurm on n9600

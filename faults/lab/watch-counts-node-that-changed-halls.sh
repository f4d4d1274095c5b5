#!/bin/bash
# A healthy site of two halls on one machine. While hall a is watched, 32 of its nodes are stopped and removed, and then added to hall b, which gives them watts.
# Right: the watch reports no excess, as there is none. Wrong: it goes on counting every node that hall a ever listed, says that the cap broke, and exits 1. CONTROL=1 starts the watch after the move.
. "$(dirname "$0")/../lib/sitelib.sh"
site 380kW; cluster a 1; admit a 130kW; cluster b 2; admit b 130kW
at a node add 'x[01-32]' >/dev/null && at a node-key 'x[01-32]' >/dev/null || exit 2
bg movers "$WL" node --cluster "$D/a" --name 'x[01-32]' --listen "$NET.16:0" --demand 3kW; sleep 4
watch() { at a audit --watch --for "$1" >"$D/watch.log" 2>&1 & watcher=$!; }
[ "$CONTROL" ] || watch 25s
sleep 2; stop movers; sleep 5
at a node off 'x[01-32]' && at a node remove 'x[01-32]' && at b node add 'x[01-32]' && at b node-key 'x[01-32]' >/dev/null || exit 2
CACHE_DIRECTORY=$D/cache-b bg movers "$WL" node --cluster "$D/b" --name 'x[01-32]' --listen "$NET.26:0" --demand 3kW; sleep 6
echo "hall a's nodes have $(kw a)kW, hall b's old ones $(kw b)kW, and those that moved $(kw x)kW"; (($(kw a) <= 190 && $(kw x) > 45)) || { tail -3 "$D/movers.log"; exit 2; }
[ -z "$CONTROL" ] || watch 4s
wait "$watcher"; code=$?; tail -4 "$D/watch.log"; exit $code

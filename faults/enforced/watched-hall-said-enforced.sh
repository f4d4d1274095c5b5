#!/bin/bash
# A real node is only watched, and draws 3kW. A job on it gets a maximum, and its cluster joins a site of 2kW, gets a lower base and leaves.
# Right: each of those is called watched, and none enforced.
source "$(dirname "$0")/../lib/sitelib.sh"; source "$(dirname "$0")/../lib/guardlib.sh"
site 2kW; guard r1 watch
wl init "$D/east" --nodes r1 --cap 3kW --roots "$NET.11,$NET.12,$NET.13" >/dev/null; sed -i '/^types:/d' "$D/east/cluster.yaml"
"$D/guard" check --sysfs "$D/r1/sys" --boot 1.2kW | sed -n 's/nodes: .*/nodes: r1/; /^types:/,$p' >>"$D/east/cluster.yaml"
create_roots east
bg manager "$WL" manager --cluster "$D/east" --id 1 --listen "$NET.14:0"
bg agent "$WL" node --cluster "$D/east" --name r1 --listen "$NET.15:0" --guard "$D/r1/socket"
watched() { at "$@" --json | grep '"watched":true' || { echo "not called watched: $*"; wrong=1; }; }
watched east job start j r1 --max 2kW; watched east job set j --max 1.5kW
at site hall add east 1.8kW; at site hall ticket east >"$D/ticket"
watched east site join "$D/ticket"; watched site hall base east 1.5kW; watched site cap set 1.9kW; watched east site leave
((!wrong))

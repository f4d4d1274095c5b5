#!/bin/bash
# A rack's nodes are removed for a refit. They are then added again by the rack's name, in one command with a new node.
# Right (K4, K12): a circuit's name stands for its nodes, and `node add` brings them back. CONTROL=1 types the nodes' names.
# Wrong: the command exits 0, but adds only the new node. The rack stays removed, at its floors.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
NODES='n[01-80]' CAP=240kW up
wl circuit add rack1 'n[01-04]' 12kW && wl node remove rack1 || exit 2
try node add "$([ -n "${CONTROL:-}" ] && echo 'n[01-04]' || echo rack1),n99"; try node list rack1,n99
wl node list 'n[01-04]' --json | jq -e 'all(.state != "removed")'

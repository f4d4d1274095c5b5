#!/bin/bash
# n01's lowest setting is raised to 2kW, and an operator then sets its floor to 2kW: "enforced". Later the range is put back.
# The floor falls to 1.2kW, and `node set --min 1.2kW --max 1.5kW` is even accepted. Right (B3, C8): the floor stays. CONTROL=1 sets the floor first.
. "$(dirname "$0")/../lib/lib.sh"
up; [ -n "$CONTROL" ] && wl floor set n01 2kW; wl node set n01 --min 2kW || exit 2; [ -n "$CONTROL" ] || wl floor set n01 2kW || exit 2
try node set n01 --min 1.2kW --max 1.5kW; try node set n01 --min 1.2kW; wl node list n01; wl node list n01 --json | grep -q '"floor_w":2000'

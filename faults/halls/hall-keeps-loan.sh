#!/bin/bash
# A hall's nodes are told to keep their settings while it borrows, and then its roots die.
# Right: the site lends those watts to nobody else, and a lowering cuts the other hall.
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster east 1; cluster west 2; admit east 100kW; admit west 100kW
reach east 150; reach west 150
at east node set 'east[01-64]' --when-cut-off keep || exit 2
signal KILL east; sleep 8
reach east 150 0; reach west 150 0
at site cap set 270kW --wait 5s || exit 1
reach west 120 0
at site status | grep 'stays held' || exit 1
run_roots east root; reach east 135

#!/bin/bash
# A hall is restored from a backup that lacks a lowering of its base, while the site is paused.
# Right: it stays at its floors until the site is back, and then keeps to the lower base.
source "$(dirname "$0")/../lib/sitelib.sh"
site 280kW; cluster east 1; cluster west 2; admit east 180kW; admit west 100kW
at east backup "$D/backup" >/dev/null || exit 2
at site hall base east 100kW; at site hall base west 180kW
reach east 100; reach west 180
ALWAYS='(($(kw "") <= 280))'
signal STOP site; restore east "$D/backup" 190kW; confirm --cluster "$D/east"
sleep 22; reach east 77 0
at east status | grep 'until the site has named the base' || exit 1
signal CONT site
reach east 100

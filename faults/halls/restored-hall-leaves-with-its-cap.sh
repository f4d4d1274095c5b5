#!/bin/bash
# A hall is restored while its site is paused, and is told to leave. It knew no base, so it left with its own cap of 190kW.
# Right: that is refused, and a forced leaving lowers the cap to the backup's base.
source "$(dirname "$0")/../lib/sitelib.sh"
site 150kW; cluster east 1; admit east 100kW; at east backup "$D/b" || exit 2
signal STOP site; restore east "$D/b" 190kW
at east site leave --no-wait; (($? == 1)) || exit 1
at east site leave --force --no-wait && at east status --json | grep -q '"cap_w": *100000'

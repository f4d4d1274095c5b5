#!/bin/bash
# All of a site's roots are paused for longer than any lease.
# Right: each hall goes to its base and no lower, takes job notices and changes meanwhile, and borrows again afterwards.
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster east 1 --device bmc; cluster west 2; admit east 100kW; admit west 100kW
reach east 150 20; reach west 150
signal STOP site
for ((end = SECONDS + 8; SECONDS < end; )); do (($(kw east) >= 98 && $(kw west) >= 98)) || { echo "a hall is under its base"; exit 1; }; done
reach east 100; reach west 100
at west job start urgent 'west[01-08]' --priority high || exit 1
reach west01 3
at west status | grep site_unheard || exit 1
at west job end urgent; signal CONT site
reach east 150; reach west 150
sleep 1; at west history | grep 'lost contact'

#!/bin/bash
# A site is restored from a backup that lacks one hall, and a raise of another's base. That other hall's roots are paused at first.
# Right: the site lends nothing until it has heard both, counts the bases that they have, and then uses its whole cap again.
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster east 1; cluster west 2; admit east 80kW
at site backup "$D/backup" >/dev/null || exit 2
admit west 100kW; at site hall base east 170kW
reach east 170; reach west 130
ALWAYS='(($(kw "") <= 300))'
signal STOP east; restore site "$D/backup" 300kW
at site confirm --yes || exit 1
reach west 100; sleep 14; reach west 100 0
at site status | grep 'until it has heard the base of east' || exit 1
signal CONT east
reach east 170; reach west 130 25
at site hall list | grep 'east .* 170kW'

#!/bin/bash
# While its site is down, a hall raises its floors to 128kW, within its base of 130kW. Before the site has heard the hall again, it lowers that base to 80kW.
# A cut between the two does the same.
# Right: "a hall's floors must fit its base", so the lowering is refused, or at least is not called enforced.
# Wrong: it is "enforced", and when the hall next loses the site it stays at 128kW.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster east 1; admit east 130kW; reach east 190
signal KILL site; reach east 130
[ -n "$CONTROL" ] || at east floor set 'east[01-64]' 2kW || exit 2
signal STOP east; run_roots site root
(sleep 1; signal CONT east) &
at site hall base east 80kW --wait 15s; said=$?
signal KILL site; sleep 6; has=$(kw east)
echo "hall base exited $said, and without its site the hall has ${has}kW"
((said != 0 || has <= 80)) && [[ -z $CONTROL || $said == 0 ]]

#!/bin/bash
# The site is paused for a few seconds while `site join` waits. The same command is run again, as by a second operator or a script, and the site then goes on.
# Right (C9, A2, A8): nothing undid the first joining, so both end as enforced, as two equal `hall base` or `cap set` do.
# Wrong: the first has exit 7, and the history says for good that it was replaced before it took effect. So it is with `site leave`. CONTROL=1 does not repeat it.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster east 1; sleep 2
at site hall add east 100kW && at site hall ticket east >"$D/ticket" || exit 2
wrong=0
twice() {
	signal STOP site
	at east site "$@" --wait 20s & local first=$!
	sleep 1; [[ -n ${CONTROL:-} ]] || at east site "$@" --no-wait || exit 2
	sleep 1; signal CONT site
	wait $first || { echo "the first $1 had exit $?"; wrong=1; }
	sleep 3
}
twice join "$D/ticket"; twice leave
at east history; ((wrong == 0))

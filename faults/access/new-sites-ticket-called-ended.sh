#!/usr/bin/env bash
# A site is lost with no backup, and is made anew. Its hall is added again under the same name, and is given the new ticket.
# Right: the refusal names what must be done, which is `site leave`.
# Wrong: isEnded compares the serials of two sites. It says that the hall "has had a later ticket", and to print a new one, which is refused in the same words.
# CONTROL=1 gives the new site more revisions than the old one had, before it adds the hall.
source "$(dirname "$0")/../lib/sitelib.sh"; cd "$D" || exit 2
site 300kW; cluster a 1; sleep 3
for kw in 299 298 297 296 295; do at site cap set "${kw}kW" >/dev/null; done
admit a 100kW; serial=$(at site hall ticket a | jq .serial)
signal KILL site; rm -r site site-data-?; site 300kW
[[ -z ${CONTROL:-} ]] || for n in $(seq "$serial"); do at site cap set $((300 - n))kW >/dev/null; done
at site hall add a 100kW || unfit "no hall"
at site hall ticket a | at a site join - 2>&1 | tee said
grep -q 'site leave' said

#!/bin/bash
# A hall leaves, and later moves its roots to other machines, one at a time. The site is then backed up and restored.
# Right (halls.md: "A cluster that has left goes on saying so"): the other hall borrows again. CONTROL=1 keeps one of the first roots.
# Wrong: the site takes the cluster for a rehearsal, and lends nothing.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 250kW; cluster east 1; cluster west 2; sleep 3; admit east 100kW; admit west 100kW; at east site leave || exit 2
for n in 4 5 6; do
	at east root add "$NET.5$n" --no-wait >/dev/null || exit 2
	bg "east$n" "$WL" root --cluster "$D/east" --id "$n" --data "$D/east-data-$n"; sleep 6
done
old=(1 2 3); [ -z "${CONTROL:-}" ] || old=(1 2)
for n in "${old[@]}"; do at east root remove "$n" >/dev/null || exit 2; done
at site backup "$D/b" || exit 2
restore site "$D/b" 250kW; at site confirm --yes --no-wait || exit 2
sleep 8; reach west 150 25

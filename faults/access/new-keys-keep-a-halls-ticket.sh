#!/usr/bin/env bash
# A hall's keys have leaked, and all are changed by security.md, with a newly printed ticket. The old roots' keys open the ticket in any old log or backup.
# Right: afterwards only the new keys are valid, so the hall's secret at the site is a new one, or the site turns the old one away.
# Wrong: the "new" ticket has the same key as the old, and the old ticket still joins. Nothing short of leaving the site and removing the hall ends it, and the manual does not say so.
# CONTROL=1 changes the site's keys instead, which does end the ticket.
source "$(dirname "$0")/../lib/sitelib.sh"; cd "$D" || exit 2
site 300kW; cluster a 1; sleep 3; admit a 100kW; reach a 190 20
at site hall ticket a >old.ticket || unfit "no ticket"
if [[ ${CONTROL:-} ]]; then name=site cap=300kW; wl site init new --cap $cap --roots "$NET.1,$NET.2,$NET.3"
else name=a cap=190kW; wl init new --roots "$NET.11,$NET.12,$NET.13" --nodes 'a[01-64]' --cap $cap --min 1W; fi >/dev/null || unfit "init failed"
at $name backup b || unfit "no backup"
hash=$(grep ^admin_token_sha256 new/cluster.yaml); sed "s/^admin_token_sha256.*/$hash/" $name/cluster.yaml >new/cluster.yaml
signal KILL $name; rm -r $name-data-?; cp -a new/. $name
run_roots $name restore --live b --new-tokens --cap $cap || unfit "the restore failed"
if [[ $name == a ]]; then
	stop amanager; bg amanager "$WL" manager --cluster "$D/a" --id 1 --listen "$NET.14:0"
	stop aagent; bg aagent "$WL" node --cluster "$D/a" --name 'a[01-64]' --listen "$NET.15:0" --demand 3kW
fi
at $name confirm --yes --no-wait >/dev/null || unfit "not confirmed"
at site hall ticket a >new.ticket || unfit "no new ticket"
at a site join - --wait 60s <new.ticket || unfit "the hall does not join"
[[ $(jq .key old.ticket) == "$(jq .key new.ticket)" ]] || exit 0
echo "the new ticket has the old key"; ! at a site join - <old.ticket

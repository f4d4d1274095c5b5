#!/usr/bin/env bash
# A hall's keys are changed twice, and its site is restored from a backup that is older than both. Then the hall is stopped, and a thief restores its first backup with the first keys.
# Right: the true hall has its loan after each step, and the site lends the thief nothing (security.md, Changing all keys).
# Wrong: the first keys open the ticket in that backup, and the thief gets the hall's loan.
source "$(dirname "$0")/../lib/sitelib.sh"; cd "$D" || exit 2
site 300kW; cluster a 1; sleep 3; admit a 100kW; (reach a 190 20) || unfit "no loan"
{ at site backup site.backup && at a backup first.backup && cp -a a first; } || unfit "no backup"

# start_again BACKUP DIRECTORY [FLAG] runs the hall from a backup, with the keys of that directory.
start_again() {
	signal KILL a; crash amanager; crash aagent; rm -r a-data-? a; cp -a "$2" a
	run_roots a restore --live "$1" --cap 190kW "${@:3}" || unfit "the restore failed"
	bg amanager "$WL" manager --cluster "$D/a" --id 1 --listen "$NET.14:0"
	bg aagent "$WL" node --cluster "$D/a" --name 'a[01-64]' --listen "$NET.15:0" --demand 3kW
	at a confirm --yes --no-wait >/dev/null || unfit "not confirmed"
}

for keys in second third; do
	{ at a backup $keys.backup && wl init $keys --roots "$NET.11,$NET.12,$NET.13" --nodes 'a[01-64]' --cap 190kW --min 1W >/dev/null; } || unfit "no new keys"
	hash=$(grep ^admin_token_sha256 $keys/cluster.yaml); sed "s/^admin_token_sha256.*/$hash/" a/cluster.yaml >$keys/cluster.yaml
	start_again $keys.backup $keys --new-tokens
	at site hall ticket a | at a site join - --wait 60s || exit 1
	reach a 190 30
done
restore site site.backup 300kW || unfit "the site's restore failed"
at site confirm --yes --timeout 30s --wait 60s || exit 1
reach a 190 30

start_again first.backup first
lends() { (($(at site hall list --json | jq '.[0].loan_w') > 0)); }
sleep 8; within 25 lends && { at site hall list; exit 1; }
at site status | tee status; grep -q 'hall a' status

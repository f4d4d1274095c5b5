#!/usr/bin/env bash
# A site is backed up while its hall runs 0.6.0. The hall is upgraded and gets new keys. Then the site gets new keys, from that backup.
# Right: the hall joins with a newly printed ticket (security.md, Changing all keys), or at least after `site leave --force`.
# Wrong: the site's record lacks TakesSpare, so its tickets have the old serial and no spare. The hall refuses each as ended, and says to print a new one.
# CONTROL=1 takes the site's backup after the hall's upgrade.
source "$(dirname "$0")/../lib/sitelib.sh"; cd "$D" || exit 2
# rekey NAME CAP BACKUP follows security.md, up to the joining.
rekey() {
	rm -rf new
	if [[ $1 == site ]]; then wl site init new --cap "$2" --roots "$NET.1,$NET.2,$NET.3"
	else wl init new --roots "$NET.11,$NET.12,$NET.13" --nodes 'a[01-64]' --cap "$2" --min 1W; fi >/dev/null || unfit "init failed"
	sed "s/^admin_token_sha256.*/$(grep ^admin_token_sha256 new/cluster.yaml)/" "$1/cluster.yaml" >cluster.yaml; mv cluster.yaml new
	signal KILL "$1"; rm -r "$1"-data-?; cp -a new/. "$1"
	run_roots "$1" restore --live "$3" --new-tokens --cap "$2" || unfit "the restore failed"
	[[ $1 == site ]] || restart_others
	at "$1" confirm --yes --no-wait >/dev/null || unfit "not confirmed"
}
restart_others() {
	stop amanager; bg amanager "$WL" manager --cluster "$D/a" --id 1 --listen "$NET.14:0"
	stop aagent; bg aagent "$WL" node --cluster "$D/a" --name 'a[01-64]' --listen "$NET.15:0" --demand 3kW
}
joins() { at site hall ticket a | at a site join - --wait 60s; }
has_spare() { at site hall ticket a | jq -e .spare >/dev/null; }
site 300kW; WL=$FORMAT6 cluster a 1; sleep 3
at site hall add a 100kW || unfit "no hall"
at site hall ticket a | WL=$FORMAT6 at a site join - || unfit "it does not join"
reach a 190 30; at site backup of-site || unfit "no backup"
signal TERM a; sleep 3; run_roots a root; restart_others
within 60 has_spare || unfit "the site has not heard of the upgrade"
[[ -z ${CONTROL:-} ]] || at site backup of-site
at a backup of-hall || unfit "no backup of the hall"
rekey a 190kW of-hall; joins || unfit "it does not join with new keys"
rekey site 300kW of-site
joins || { at a site leave --force; joins; }

#!/usr/bin/env bash
# A hall leaves its site, gets new keys and joins again. It is backed up, repeats `site join` with no change of keys, and is later restored from that backup.
# Right: a restored hall gets its watts once it is confirmed, if it has the site's addresses (recovery.md, Sites and halls).
# Wrong: withOneKey still asks the FormerTie, so each joining takes the spare and ends the backup's key. The site turns the true hall away, and it stays at its floors.
# CONTROL=1 does not leave.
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
site 300kW; cluster a 1; sleep 3; admit a 100kW; reach a 190 30
[[ ${CONTROL:-} ]] || at a site leave || unfit "it does not leave"
at a backup before || unfit "no backup"
rekey a 190kW before; joins || unfit "it does not join with new keys"
at a backup after || unfit "no second backup"
joins || unfit "it does not join again"
restore a after 190kW || unfit "the second restore failed"
at a confirm --yes --no-wait >/dev/null || unfit "not confirmed"
sleep 6; reach a 190 45

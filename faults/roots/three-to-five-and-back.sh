#!/bin/bash
# A running cluster goes from three roots to five, and loses two of the first three, its leader among them. Then the last of those is exchanged too.
# Managers, agents and clients keep a cluster file that lists only the first three, and are restarted at the end.
# Right: no node falls, no change is lost, curl accepts a new root, a job's record survives, and all still find the roots. f1db4f7 needs a restore.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/fallslib.sh"
bg() { local name=$1; shift; CACHE_DIRECTORY=$D/cache-$name "$@" >>"$D/$name.log" 2>&1 & printf -v "PID_$name" %s $!; } # each must learn for itself
admin() { echo "\$ wattlease $*"; local began; began=$(date +%s%3N); wl "$@" --cluster "$D/admin" || exit 1; echo "  [$(($(date +%s%3N) - began)) ms]"; }
add() { admin root add "$NET.$2"; cp -a "$D/admin" "$D/c-$2"; bg "root$2" "$WL" root --id "$1" --data "$D/data-$2" --cluster "$D/c-$2"; sleep 1; admin root add "$NET.$2" | grep -A3 votes || exit 1; }
remove() { local v=PID_root$1; admin root remove "$1"; wait "${!v}"; (($? == 10)) || exit 1; rm -r "$D/data-$1"; }
machine; mkdir "$D/admin"; cp -a "$D"/c/{cluster.yaml,ca.*,admin.token,roots} "$D/admin"; rm "$D"/admin/roots/mark-*
wl job start early 'n[0001-0008]'; sleep 1; wl job end early; sleep 2
! wl root remove 3 || exit 1
add 4 4; rm "$D/admin/ca.key"; add 5 5; wl root list
curl -fsS --cacert "$D/c/ca.pem" "https://$NET.4:7400/readyz" && curl -fsS --cacert "$D/admin/ca.pem" "https://$NET.5:7400/readyz" || exit 1
first=$(leader); ((first <= 3)) || first=1
remove "$first"; remove $((first % 3 + 1)); wl root list
(($(wl root list | grep -cE ' (leader|follower) ') == 3)) || exit 1
add $((first == 2 ? 2 : 1)) 6; remove $(((first + 1) % 3 + 1))
sleep 4; steady || exit 1
wl job show early && wl history --limit 1000 | grep 'remove root' || exit 1
for name in $(compgen -v PID_manager; compgen -v PID_agent); do stop "${name#PID_}"; done; sleep 4
serve && wl status

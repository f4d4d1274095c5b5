#!/bin/bash
# Of five roots, three lose their disks and root 5 is down. The loss is accepted by roots.md. Root 5 comes back and is `foreign`, as that page says.
# `root list` says to stop it and see `root replace`. That refuses, and says to start it as it is and wait for the others to copy the records of jobs.
# They never finish, since they wait for a foreign root to catch up with them. All that time `usage` and `backup` fail.
# Right (S12, S17, O1): a foreign root is ignored, so that a backup can be taken, or at least `root replace` sets it aside.
# CONTROL=1: root 5 is up when the loss is accepted.
. "$(dirname "$0")/../lib/lib.sh"
wl init "$D/c" --nodes "$NODES" --cap 190kW --roots "$NET.1,$NET.2,$NET.3,$NET.4,$NET.5" >/dev/null
for n in {1..5}; do root "$n" --create $(first_cap); done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 4
{ wl job start A 'n[01-16]' --account ana; sleep 2; wl job end A; } >/dev/null || exit 2; sleep 4
for n in {1..5}; do stop "root$n"; done; rm -r "$D"/data-[234]
for n in 2 3 4; do root "$n"; done
if [ -n "$CONTROL" ]; then root 5; root 1 --accept-loss --cap 190kW; else root 1 --accept-loss --cap 190kW --without 5; fi
confirm; wl cap || exit 2
[ -n "$CONTROL" ] || root 5
sleep 60; try root list; try usage
wl backup "$D/b"; backed=$?
stop root5; sleep 2; wl root replace --id 5 --data "$D/data-5"; replaced=$?
echo "backup exits $backed, and root replace $replaced"; ((backed == 0 || replaced == 0))

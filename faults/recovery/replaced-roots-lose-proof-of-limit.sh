#!/bin/bash
# A utility's limit comes and goes after the last backup. Root 1's disk is then replaced, and it catches up. Later the roots are stopped cleanly and restored, and only root 1 keeps its jobs.db.
# Right (past.md: "If one root kept that file, `power` and `limit show` also have the time since the backup"): the proof is still there, as the draw of those seconds is.
# Wrong: no such limit is known. HOW=all replaces every disk in turn, and keeps every jobs.db. CONTROL=1 only restarts the roots.
. "$(dirname "$0")/../lib/lib.sh"
up; wl backup "$D/b" || exit 2
wl limit add dr 120kW --for 8s || exit 2; sleep 24; wl limit show dr || exit 2
# Refused imports fill the log until it is cut, as a few hours of work would.
{ echo name,nodes,limit; for i in $(seq 2000); do printf 'c%060d,z%060d,9kW\n' "$i" "$i"; done; } >"$D/bulk.csv"
for _ in $(seq 40); do wl circuit import "$D/bulk.csv" 2>&1 | cut -c1-100; done | sort | uniq -c
renewed=1; [ "${HOW:-}" != all ] || renewed='1 2 3'
for n in $renewed; do
  wl root can-stop "$n" || exit 2; stop "root$n"; sleep 1
  [ -n "$CONTROL" ] || wl root replace --id "$n" --data "$D/data-$n" || exit 2
  root "$n"; sleep 5
done
wl root list; for n in 1 2 3; do stop "root$n"; done
for n in 1 2 3; do
  find "$D/data-$n" -mindepth 1 ! -name jobs.db -delete; [[ $renewed == *$n* ]] || rm "$D/data-$n/jobs.db"
  wl restore --live "$D/b" --id $n --data "$D/data-$n" --cap 200kW --exit &>/dev/null & restoring+=($!)
done
wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; confirm
sleep 8; try power; try limit show dr
wl limit show dr --json | jq -e '.periods[0] | .limit_w == 120000 and .energy_j > 700000' || exit 1

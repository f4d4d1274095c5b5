#!/bin/bash
# Half the nodes have a floor of 2.5kW. Every root's disk is lost with no backup, and the cluster is created again as roots.md says
# ("neither"), under the same cap. The agents run on, at their floors. Unlike a restore, a creation neither waits for them nor counts
# an unheard node at more than its lowest setting, so the first to be heard are leased watts that the others still draw.
# Right: the settings never pass 260kW, and reach it once the recovery is confirmed. CONTROL=1 restores a backup in place of that.
NODES='n[001-128]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=260kW; roots --enclave-size 64; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
for r in 001-032 033-064 065-096 097-128; do bg agent "$WL" node --name "n[$r]" --listen "$NET.20:0"; done; sleep 3
wl backup "$D/b" >/dev/null; try floor set 'n[065-128]' 2.5kW
for n in 1 2 3; do stop root$n; done; rm -r "$D"/data-? "$D/c/roots/created"; sleep 8; echo "at their floors: $(sum) W"
for n in 1 2 3; do if [ -n "$CONTROL" ]; then bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 260kW; else root $n --create $(first_cap); fi; done
wl audit --watch --cap 260kW --for 25s >"$D/watch" & watch=$!
confirm &
most=0; until=$((SECONDS + 25)); while ((SECONDS < until)); do s=$(sum); ((s > most)) && most=$s; sleep .05; done; wait $watch; code=$?
grep BROKEN "$D/watch"; echo "settings of up to $most W under a cap of 260000 W"; ((code == 0 && most <= 262000 && most > 250000))

#!/bin/bash
# An admin starts again from the cluster file, with today's cap of 120kW in it, by roots.md: delete roots/created, and start with --create. Roots 2 and 3 still run the old cluster.
# Root 1's `--create --exit` joins that as a follower, says "the cluster is saved" and exits 0. The cap is still 190kW.
# Right: a creation that did not happen does not exit 0. CONTROL=1 creates on all three.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; sed -i 's/^cap:.*/cap: 120kW/' "$D/c/cluster.yaml"; rm "$D/c/roots/created"
for n in 1 ${CONTROL:+2 3}; do stop root$n; mv "$D/data-$n" "$D/data-$n.lost"; done
for n in ${CONTROL:+2 3}; do root $n --create $(first_cap) --exit; done
timeout 20 "$WL" root --id 1 --data "$D/data-1" --create $(first_cap) --exit 2>"$D/said"; code=$?; grep -v phase "$D/said"; echo "[exit $code]"
sleep 1; for n in 1 ${CONTROL:+2 3}; do root $n; done; sleep 2; wl cap | head -1
((code != 0)) || wl cap --json | grep -q '"cap_w":120000'

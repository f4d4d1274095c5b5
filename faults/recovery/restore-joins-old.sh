#!/bin/bash
# An admin restores with `--cap 120kW --new-tokens --exit`, but roots 2 and 3 still hold the old cluster: their
# directories were not moved away, or their units were not stopped. Root 1's restore joins that cluster as a follower,
# says "the feed will be 120kW too" and "the cluster is saved", and exits 0. The cap is still 190kW, and the old tokens work.
# Right: a restore that did not happen does not exit 0. CONTROL=1 restores on all three.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; (umask 077; wl token create leaked --role admin >"$D/leaked" 2>/dev/null); wl backup "$D/b" >/dev/null
for n in 1 ${CONTROL:+2 3}; do stop root$n; mv "$D/data-$n" "$D/data-$n.lost"; done
restore=(restore --live "$D/b" --cap 120kW --new-tokens --exit)
for n in ${CONTROL:+2 3}; do bg restore$n "$WL" "${restore[@]}" --id $n --data "$D/data-$n"; done
timeout 20 "$WL" "${restore[@]}" --id 1 --data "$D/data-1" 2>"$D/said"; code=$?; grep -v 'phase' "$D/said"; echo "[exit $code]"
sleep 1; for n in 1 ${CONTROL:+2 3}; do root $n; done; sleep 2
wl cap | head -1; try token whoami --token-file "$D/leaked"
((code != 0)) || wl cap --json | grep -q '"cap_w":120000'

#!/bin/bash
# Nodes with `when_cut_off: keep` have 190kW. The roots are lost, and restored as deploying.md says: `restore --cap 100kW`, and then `confirm --cap 100kW --feed 190kW`.
# Right (C8; deploying.md: "If confirm names a cap, it waits until that is enforced"): once confirm says "enforced", the settings fit 100kW. CONTROL=1 gives --cap to confirm alone.
# Wrong: confirm saves no cap if it is the restore's, and so waits for none. It says "enforced" and exits 0 with the settings at over 160kW.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW up --when-cut-off keep; wl backup "$D/b" && (($(sum) > 180000)) || exit 2
named=(--cap 100kW); [ -z "${CONTROL:-}" ] || named=()
for n in 1 2 3; do stop "root$n"; rm -rf "$D/data-$n"; done; sleep 5
for n in 1 2 3; do bg "root$n" "$WL" restore --live "$D/b" --id "$n" --data "$D/data-$n" "${named[@]}"; done
wl confirm --cap 100kW --feed 190kW --yes --wait 60s || exit 2
s=$(sum); wl status | grep -E '^(cap|pending)'; echo "the settings are $s W"; ((s <= 100000))

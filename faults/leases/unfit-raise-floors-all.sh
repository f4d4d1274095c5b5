#!/bin/bash
# No fault. On `bmc` devices, `floor set n[01-32] 2.5kW` is saved and waits 2 s for room. A meter's reading comes just then, and leaves a ceiling of 115kW:
# 38kW above the reserved floors, but 3kW short of the new ones. 541ef50: the raise is never made, and the 38kW are leased to nobody, so all 64 nodes stay at 1.2kW,
# and `floors_over_cap` does not show. Right: the watts are used, or that warning says by how much the floors pass. CONTROL=1 lets the raise finish first.
. "$(dirname "$0")/../lib/lib.sh"
CAP=150kW; up --device bmc; sleep 4
if [ -n "${CONTROL:-}" ]; then wl floor set 'n[01-32]' 2.5kW; else wl floor set 'n[01-32]' 2.5kW --no-wait; fi >/dev/null || exit 2
wl load set cooling 35kW --no-wait || exit 2; sleep 15
s=$(sum); echo "the settings are $s W under a ceiling of 115000 W"; wl status | tee "$D/status" | grep -vE '^(roots|version|managers)'; wl why n64
((s > 110000)) || grep -q floors_over_cap "$D/status"

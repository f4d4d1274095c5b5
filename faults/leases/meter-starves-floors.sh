#!/bin/bash
# No fault and no ramp. On `bmc` devices a meter reads 500 W more each second, as cooling does when it starts. For as long as it climbs, no `node on` is enforced, though its watts were cut in the first 2 s:
# floors are reserved only at an instant when all that is held fits the newest ceiling (state/apply.go), and each reading moves that.
# Right: it is enforced within a few seconds. CONTROL=1 sends the same reading each time.
CAP=150kW; . "$(dirname "$0")/../lib/lib.sh"
roots --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-60]'
wl node off 'n[61-64]' --timeout 30s >/dev/null || exit 2
meter() { local w=20000; trap exit TERM; while wl load set cooling "${w}W" --no-wait; do [ -n "${CONTROL:-}" ] || w=$((w + 500)); sleep 1; done; }
sleep 3; bg meter meter; sleep 6
wl node on 'n[61-64]' --wait 15s

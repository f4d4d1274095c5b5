#!/bin/bash
# No fault, and every device obeys. On `bmc` a meter climbs by about 1.3kW a second (0.7% of the cap), and the cuts fall on one small job of low priority, as they should. Its nodes are cut again before
# their sensors have shown the last cut, so each stays "unproven" since its first one. No `node on`, floor, limit or reading anywhere is enforced until the job is at its floors.
# Right (promises.md: the sensors confirm "every cut up to then", which takes up to about 2 s more; architecture.md: a falling ceiling holds none of them up): `node on`
# is enforced within 8 s. CONTROL=1 gives the job the others' priority, so that the same cuts are spread over all nodes.
CAP=200kW; . "$(dirname "$0")/../lib/lib.sh"
roots --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name 'n[01-60]' --listen "$NET.20:0"
wl node off 'n[61-64]' --timeout 30s >/dev/null || exit 2
wl job start big 'n[09-60]' >/dev/null; wl job start small 'n[01-08]' --priority "$([ -n "${CONTROL:-}" ] && echo normal || echo low)" >/dev/null; sleep 8
meter() { local w=14000; trap exit TERM; while wl load set cooling "${w}W" --no-wait >/dev/null; do w=$((w + 300)); sleep 0.2; done; }
bg meter meter; sleep 4
wl node on n61 --wait 8s; code=$?; wl status | grep -E '^(ceiling|draw|pending|warning)'
((code == 0)) || { wl node on n61 --wait 30s; exit 1; }

#!/bin/bash
# Four nodes had limits of 2.9kW, and are capped by an agent that listens on a second address of its machine. n1 is retired as in redfish.md.
# Right (redfish.md, "Retiring nodes"): it gets its 2.9kW back.
# Wrong: `device restore` speaks from the machine's first address, so the roots take it for a copy. CONTROL=1 has the agent listen on all addresses.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/bmclib.sh"
[ -n "${CONTROL:-}" ] || export LISTEN=$NET.20:7402
bmcs control 4; bmc all '{"limit": 2900}'; echo 'late: 5s' >>"$D/redfish.yaml"; CAP=13kW cluster enforce; serve
within 60 enforced && within 60 seen_is '.[0].writes | length > 0' || unfit "nothing is written"
echo 'retired: n1' >>"$D/redfish.yaml"; stop agent; serve
wl device restore n1 --redfish "$D/redfish.yaml" && seen_is '.[0].limit.Node == 2900'

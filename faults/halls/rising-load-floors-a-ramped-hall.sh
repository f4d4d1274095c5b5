#!/bin/bash
# A busy hall has a base of 90kW, a loan of 100kW and a ramp of 60kW/min. Its own cap is 400kW and its site's 600kW, so both have room to spare. Its cooling takes 60kW. There is no fault.
# Right (promises.md: `reuse`; halls.md): no limit binds, so the nodes have their 190kW again within 10 s, and none is sent to its floor.
# Wrong: the hall pays from its loan until the credit comes, and does not ask for what it pays. So its loan shrinks, which it pays from again, until all nodes
# are at or near their floors, 77kW. The ramp then holds them back for over a minute. BAND=20kW gives the ramp a band. CONTROL=1: no ramp.
# shellcheck source=/dev/null
source "$(dirname "$0")/hallslib.sh"
site 600kW; OWN=400kW bare a 1 64; busy a 'a[001-064]' 3kW; heard a; admit a 90kW
within 30 kw_is a '>= 190' || unfit "the hall has no loan"
[ -n "${CONTROL:-}" ] || must a ramp set 60kW/min ${BAND:+--band "$BAND"}
{ within 30 kw_is a '>= 190' && throughout 3 kw_is a '>= 190'; } || unfit "the ramp holds the nodes back"
must a load set cooling 60kW --no-wait
echo "the nodes have, in kW: $(for _ in {1..15}; do kw a; sleep 0.1; done | xargs)"
within 11 kw_is a '>= 188' || { echo "the nodes have $(kw a)kW"; at a status; exit 1; }

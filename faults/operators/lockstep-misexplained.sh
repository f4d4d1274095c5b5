#!/bin/bash
# A rack holds 4 nodes of a job in lockstep at 1.5kW, and so the other 28 too. The preview had the job lose 4kW of the 31kW that it lost, and `why` said for good that the watts
# were on their way. At high priority the 28 got 1.72kW. Right: the preview is within 2kW, `why` names the rack, and they get about 1.5kW. CONTROL=1 has no --lockstep.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl job start mpi 'n[01-32]' --priority high $([ "$CONTROL" ] || echo --lockstep) || exit 2; sleep 2
said=$(wl circuit add rack 'n[01-04]' 6kW --dry-run | tee /dev/stderr | awk '$1 == "mpi" { print $5 * 1000 }')
wl circuit add rack 'n[01-04]' 6kW || exit 2; sleep 4
drawn=$(wl job list --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["jobs"][0]["draw_w"])')
wl why n32 | tee "$D/why"; echo "the preview said $said W, and the job draws $drawn W"
((said - drawn < 2000 && drawn - said < 2000)) && { [ "$CONTROL" ] || grep -q 'circuit rack' "$D/why"; }

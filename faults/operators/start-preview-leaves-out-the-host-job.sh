#!/bin/bash
# Under a cap that binds, a low job has eight nodes to itself, at their floors. An operator previews the start of a high job on the same nodes.
# Right (journal/bugs/operators/preview-leaves-out-sharers.md: a node "counts for each of its jobs"): the low job is listed with its eight nodes. CONTROL=1 has a second low job there already.
# Wrong: it is left out, though its draw would double. With a partial overlap, its NODES, NOW and AFTER lack the nodes that it had alone.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
CAP=130kW up; wl job start host 'n[01-08]' --priority low || unfit "no job"
[ -z "${CONTROL:-}" ] || wl job start other 'n[01-08]' --priority low || unfit "no second job"
sleep 3; wl job start guest 'n[01-08]' --priority high --dry-run | tee "$D/said"
grep -qE '^guest +high +8 ' "$D/said" || unfit "the new job would gain nothing"
grep -qE '^host +low +8 ' "$D/said"

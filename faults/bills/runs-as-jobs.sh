#!/bin/bash
# One job, requeued twice: 3 runs of 2 s on 4 nodes at 2.5kW.
# Right: usage counts 1 job (or heads the column RUNS), and `job show` gives the total, about 17Wh. 541ef50: 3 JOBS; energy about 5.6Wh.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; for _ in 1 2 3; do wl job start 61 'n[01-04]' --user kim --account physics; sleep 2; wl job end 61; done >/dev/null
try job show 61; try usage | tee "$D/said"
grep -qw RUNS "$D/said" || wl usage --by account --csv | grep -q '^physics,1,'

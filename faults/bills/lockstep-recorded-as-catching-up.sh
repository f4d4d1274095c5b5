#!/bin/bash
# A rack holds 4 nodes of a job in lockstep at 1.5kW, and so the other 28 too. The job's record put their time down to "waits for watts that were on their way".
# Right: circuits are blamed for most of it.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl circuit add rack 'n[01-04]' 6kW && wl job start mpi 'n[01-32]' --lockstep || exit 2
sleep 10; wl job end mpi; sleep 3; wl job show mpi
wl job show mpi --json | python3 -c 'import json, sys; job = json.load(sys.stdin)
sys.exit(sum(h["seconds"] for h in job["throttled_by"] if h["code"] == "circuit") < 0.8 * job["throttled_s"])'

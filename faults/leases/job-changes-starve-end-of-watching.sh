#!/bin/bash
# 16 watched nodes with bmc devices are capped, while short high-priority jobs follow each other on one of them, one every 4 s.
# Right (C9): `node set --mode` is enforced once their sensors have shown them within their grants. CONTROL=1 starts no job.
# Wrong: each job's change starts the wait for a reading anew, so it is never enforced, and status warns of an overdue change.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
CAP=130kW up --device bmc; wl node set 'n[01-16]' --mode watch || exit 2; sleep 6
short_jobs() { local j; for j in $(seq 12); do wl job start "j$j" n01 --priority high --no-wait; sleep 3; wl job end "j$j" --no-wait; sleep 1; done; }
[ -n "${CONTROL:-}" ] || bg jobs short_jobs
sleep 1; wl node set 'n[01-16]' --mode simulate --wait 30s; code=$?; wl status; exit $((code != 0))

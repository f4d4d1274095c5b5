#!/bin/bash
# A scheduler's hook is run twice for one start, 3 s apart, as after its own restart. Right: one run, with all its energy.
. "$(dirname "$0")/../lib/lib.sh"
up; wl job start 7 'n[01-32]' >/dev/null; sleep 3; wl job start 7 'n[01-32]' >/dev/null; sleep 2; wl job end 7 >/dev/null; sleep 6
try job show 7; wl job show 7 --json | python3 -c 'import json, sys; job = json.load(sys.stdin); sys.exit(bool(job.get("earlier")) or job["energy_j"] < 32 * 2500 * 4.5)'

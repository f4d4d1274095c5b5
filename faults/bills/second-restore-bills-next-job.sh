#!/bin/bash
# As second-restore-doubles-bill, but the ended job's nodes go straight to another job, which the backup does not have.
# Right: the first job is billed for the time until its first end, and not for the time between the restores.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
up; began=$SECONDS; wl job start 1 'n[01-08]' --account ana >/dev/null && sleep 3 && wl backup "$D/b" >/dev/null || exit 2; sleep 2
wl job start 2 'n[01-08]' --account bob >/dev/null && wl job end 1 >/dev/null || exit 2; ran=$((SECONDS - began)); sleep 1
for _ in 1 2; do restore_all TERM; sleep 11; done
wl job end 1 >/dev/null || exit 2; sleep 4; echo "it ran for $ran s"; try job show 1; try usage
wl usage --json | python3 -c "import json, sys; sys.exit(abs(sum(r['energy_j'] for r in json.load(sys.stdin)['rows'] if 'ana' in r.values()) / 20e3 - $ran) > 3)"

#!/bin/bash
# A job of the backup ends just before a restore, which revives it. The same backup is restored once more, before any second end is on record.
# Right: it is billed for the time until its first end, and not for the time between the restores.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
up; began=$SECONDS; wl job start 1 'n[01-08]' --account ana >/dev/null && sleep 3 && wl backup "$D/b" >/dev/null || exit 2; sleep 2
wl job end 1 >/dev/null || exit 2; ran=$((SECONDS - began)); sleep 1
for _ in 1 2; do restore_all TERM; sleep 11; done
wl job end 1 >/dev/null || exit 2; sleep 4; echo "it ran for $ran s"; try job show 1; try usage
wl usage --json | python3 -c "import json, sys; sys.exit(abs(sum(r['energy_j'] for r in json.load(sys.stdin)['rows']) / 20e3 - $ran) > 3)"

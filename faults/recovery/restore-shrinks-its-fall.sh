#!/bin/bash
# A backup is restored by the runbook, which holds all 64 nodes at their floors for about 16 s. The history then says that about 48
# of them fell, for about 3 s, as their leases were not renewed in time. Right: the history has the fall, and what it says of its
# size and its length is about what the devices did. CONTROL=1 stops the roots for as long, and restores nothing.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/restorelib.sh"
await() { local end=$((SECONDS + 40)); until test "$(sum)" "$@"; do ((SECONDS < end)) || exit 2; sleep 0.2; done; }
up; await -gt 150000; sleep 5; wl backup "$D/b" >/dev/null || exit 2
if [ -z "$CONTROL" ]; then restore_all TERM; else for n in 1 2 3; do stop "root$n"; done; fi
await -eq 76800; fell=$SECONDS
[ -z "$CONTROL" ] || { sleep 15; for n in 1 2 3; do root "$n"; done; }
await -gt 76800; lasted=$((SECONDS - fell)); sleep 8
echo "all 64 nodes were at their floors for $lasted s"
wl history --who 'the cluster' | tee "$D/history"
python3 - "$D/history" "$lasted" <<'END'
import re, sys
falls = [line for line in open(sys.argv[1]) if " fall " in line]
sizes = [int(n) for line in falls for n in re.findall(r"(\d+) of 64 nodes", line)]
lengths = [float(s) for line in falls for s in re.findall(r"about ([\d.]+) ?s", line)]
sys.exit(not falls or max(sizes, default=64) < 60 or bool(lengths) and sum(lengths) < int(sys.argv[2]) / 2)
END

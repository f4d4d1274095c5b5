#!/bin/bash
# jobs.db is deleted under every running root, as in data-unlinked, where root.db is now written again. Each root still has the file open, and `usage` has
# every job. The nightly `backup` then makes each root drop its open copy. No jobs.db.damaged is left, so a backup exits 0 with no records, over the good one.
# Right: `backup` has the records or fails ("They fail rather than leave records out", docs/past.md). CONTROL=1 deletes only one root's file.
. "$(dirname "$0")/../lib/lib.sh"
up; cd "$D" || exit 2
for i in 1 2 3; do wl job start $i 'n[01-16]' --account ana; sleep 1; wl job end $i; done >/dev/null; sleep 5
records() { wl restore b --dry-run --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["job_records"])'; }
try backup b; [ "$(records)" = 3 ] || exit 2
if [ -n "$CONTROL" ]; then rm "data-$(leader)/jobs.db"; else rm data-?/jobs.db; fi
sleep 4; try usage; try backup b; sleep 8; try backup b; try usage; try status; grep -h records root?.log
[ "$(records)" = 3 ]

#!/bin/bash
# jobs.db is deleted on every root, and the roots are restarted. The nightly `backup` then exits 0 without the jobs' energy, over the good one.
# Right: roots that still had the file open keep their records, and if it was deleted while they were stopped, `backup` fails. CONTROL=1 deletes only one root's file.
. "$(dirname "$0")/../lib/lib.sh"
up; cd "$D" || exit 2
for i in 1 2 3; do wl job start $i 'n[01-16]' --account ana; sleep 1; wl job end $i; done >/dev/null; sleep 17 # until no agent repeats a tally
joules() { wl usage --csv | awk -F, '$1 == "ana" { print $4 }'; }
delete() { if [ -n "$CONTROL" ]; then rm data-1/jobs.db; else rm data-?/jobs.db; fi; }
restart() { for n in 1 2 3; do stop root$n; done; "$@"; for n in 1 2 3; do root $n; done; sleep 8; try usage; }
before=$(joules); [ -n "$before" ] || exit 2
delete; restart true; [ "$(joules)" = "$before" ] || exit 1
restart delete; [ "$(joules)" = "$before" ] || ! wl backup b

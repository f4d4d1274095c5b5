#!/bin/bash
# The leader's jobs.db is damaged just before the nightly backup, which replaces last night's.
# Right: the backup waits for the copy and has 40 job records, or fails. 541ef50: exit 0 with 0 job records, over the good file.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; cd "$D" || exit 2
{ for i in $(seq -w 40); do wl job start j$i n$i --account physics --no-wait; done; sleep 2; for i in $(seq -w 40); do wl job end j$i --no-wait; done; } >/dev/null; sleep 8
try backup nightly.backup
truncate -s 9000 "data-$(wl root list | awk '/leader/ { print $1 }')/jobs.db"; try backup nightly.backup | tee said
! grep -qF '[exit 0]' said || grep -q '40 job' said

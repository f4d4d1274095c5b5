#!/bin/bash
# A job runs in one partition, is requeued, and runs again in another, as one submitted to both may.
# Right: `usage --by partition` counts it once in each, since each has its energy. CONTROL=1 runs it again in the same partition.
# Wrong: the second partition has node-hours and energy, but 0 jobs.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
up; second=urgent; [ -z "${CONTROL:-}" ] || second='batch'
for partition in batch $second; do
	wl job start 7 'n[01-04]' --user ana --account a --partition "$partition" && sleep 3 && wl job end 7 && sleep 3 || exit 2
done
wl usage --by partition
wl usage --by partition --json | jq -e 'all(.rows[]; .jobs == 1)'

#!/bin/bash
# Two limits are in a backup. One is then changed, and the roots are restored with their files.
# Right: the other has one period, with the seconds from before and after the restore. The changed one has a period for each of its forms, the backup's last.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
up; wl limit add steady 150kW && wl limit add dr 120kW || exit 2; sleep 5; wl backup "$D/b" || exit 2
sleep 5; wl limit set dr 110kW || exit 2; sleep 12
restore_all TERM; sleep 25; try limit show
wl limit show steady --json | jq -e '.periods | length == 1 and .[0].energy_j > 3000000' || exit 1
wl limit show dr --json | jq -e '[.periods[] | select(.energy_j > 0).limit_w] == [120000, 110000, 120000]' || exit 1

#!/bin/bash
# Root 3 is down. `root replace --id 3` is run with the data directory of root 1, which runs (a slip in --data, or WATTLEASE_DATA on the wrong machine).
# It renames root 1's root.db under it and exits 0, so two disks of three are now gone. It asks the network about the id, and never looks at the directory or its lock.
# Right (S17): a refusal. CONTROL=1 names root 3's own directory.
. "$(dirname "$0")/../lib/lib.sh"
up; stop root3; sleep 2; n=1; [ -z "${CONTROL:-}" ] || n=3
try root replace --id 3 --data "$D/data-$n"; ls "$D/data-1"
[ -f "$D/data-1/root.db" ]

#!/bin/bash
# While the manager is down, Slurm powers 16 nodes down. 15 go, and n16 stays up. All 16 are listed as silent, and only the leader hears n16.
# Right: `slurm off` frees the floors of the 15; only n16 keeps its own. 541ef50: every try names all 16 and is refused, so all stay reserved for good. CONTROL=1 leaves the manager running.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-15]' 1; agent 'n[16-64]' 2; sleep 8
stop agent1; [ "$CONTROL" ] || stop manager; sleep 5
try slurm off 'n[01-16]' --wait 15s; wl history --limit 3
wl history | grep -q 'saved *switch off n\[01-15\]'

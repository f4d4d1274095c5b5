#!/bin/bash
# All roots reboot, and no cache is left. The operator says `confirm`, as recovery.md asks, before starting the managers. The leading root is then restarted.
# Right (promises.md: nodes stay at their floors "until an operator confirms", and a saved change survives a minority's crashes): the nodes get their watts. CONTROL=1 restarts no root.
# Wrong: the next leader saves the same doubt again, and every node stays at its floor until somebody confirms a second time.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
doubted='any(.warnings[]; .code == "disks_in_doubt")'
roots; halt; rebooted; rm -rf "$D/cache"
for n in 1 2 3; do root $n; done
within 30 status_is "$doubted" || unfit "the disks are not in doubt"; within 10 all_roots_work || unfit "a root is missing"
wl confirm --yes --no-wait; within 5 status_is "$doubted | not" || unfit "confirm did not end the doubt"
if [ -z "${CONTROL:-}" ]; then n=$(leader); stop "root$n"; root "$n"; sleep 2; within 30 all_roots_work || unfit "the root did not return"; fi
bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"
within 20 settings_are '> 150000' || { try status; exit 1; }

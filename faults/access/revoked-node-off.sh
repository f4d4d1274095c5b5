#!/bin/bash
# The keys of eight running nodes are revoked (with ROTATE=1, rotated). Their agents go on sending, and the roots refuse what they send. `node off` takes them for
# powered down, with no word of caution, and gives their floors to others: the settings pass the cap for good, and `status` says "enforced".
# Right: `node off` is refused while such an agent still sends, as it is for any other. CONTROL=1 ends no key.
. "$(dirname "$0")/../lib/lib.sh"
CAP=120kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-08]' a; agent 'n[09-64]' b; sleep 3
if [ -n "$CONTROL" ]; then :; elif [ -n "$ROTATE" ]; then for i in $(seq 8); do wl node rotate-key n0$i >/dev/null 2>&1; done; else try node revoke-key 'n[01-08]'; fi
sleep 6; try node off 'n[01-08]' --timeout 20s; sleep 8
kill -0 "$PID_agenta" && echo "the agent of n[01-08] still runs"; wl status | grep -E '^(cap|nodes|warning)'
s=$(sum); echo "settings of $s W under a cap of 120000 W"; ((s <= 120000))

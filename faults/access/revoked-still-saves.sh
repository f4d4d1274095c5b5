#!/bin/bash
# A token says `node off`, and is revoked while the leader probes those nodes. The revocation is saved and acknowledged, and a read after it shows the nodes still on.
# About a second later the revoked token's change is saved, at a higher revision, and frees their floors.
# Right: a revocation holds once saved, so the change gets 401. CONTROL=1 revokes the token first.
. "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-64]'; sleep 3; stop agent; sleep 9
(umask 077; wl token create slurm --role power >"$D/token" 2>/dev/null)
[ -n "${CONTROL:-}" ] && wl token revoke slurm
(WATTLEASE_TOKEN_FILE=$D/token try node off 'n[01-64]') & off=$!
sleep 0.3
[ -z "${CONTROL:-}" ] && wl token revoke slurm
wl status | grep -E '^(floors|nodes)'
wait $off
wl history --limit 3
! wl history --limit 1 | grep -q 'saved *switch off'

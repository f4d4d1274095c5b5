#!/bin/bash
# n01's key is rotated and used. Later the node is replaced: `node off`, `node remove`, `node add`, and `node-key`, as operating.md says of an added node.
# `node-key` writes the ended first key and exits 0. The agent runs and sends, but is "silent": no warning or `why` names its key, and no root or manager logs it,
# though security.md promises `bad signature` lines for a replaced key. `slurm off`, which spares nodes whose key has ended, frees its floor while it runs.
# Right (X14, I6, A17): something names the key, and `slurm off` fails. CONTROL=1 rotates nothing.
. "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[02-64]'; umask 077
[ -z "$CONTROL" ] && { wl node rotate-key n01 >"$D/c/nodes/n01.key" || exit 2; }
agent n01 1; sleep 3; stop agent1; rm "$D"/dev/n01* "$D/c/nodes/n01.key"; sleep 6
{ wl node off n01 && wl node remove n01 && wl node add n01 && wl node-key n01; } >/dev/null || exit 2
agent n01 1; sleep 8; wl why n01; wl status | grep ^warning | grep -v cap_above; grep -hi 'signature\|key' "$D"/root?.log "$D/manager.log" | grep -v 'a change' | tail -n 2
wl slurm off n01 --wait 5s; code=$?; kill -0 "$PID_agent1" || exit 2; wl node list n01; echo "the agent runs; slurm off: exit $code"; ((code != 0))

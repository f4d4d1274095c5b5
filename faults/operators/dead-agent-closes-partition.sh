#!/bin/bash
# Power is ample. The agent of one idle node has died, and its slurmd runs on. slurm.md's script for keeping jobs waiting runs.
# Right: it closes the partition only on a verdict that power is short. CONTROL=1 leaves the agent running.
# Wrong: `job check` exits 1 because that node would stay at its floor, so no job starts on any node until the agent is mended.
# shellcheck source=/dev/null
for lib in lib slurmlib; do source "$(dirname "$0")/../lib/$lib.sh"; done
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[02-64]'; agent n01 one; sleep 3; slurm
[ -n "${CONTROL:-}" ] || stop agentone
sleep 8
sed -n "/^nodes=.*sinfo/,/^scontrol update/s|/etc/wattlease|$D/c|g; /^nodes=.*sinfo/,/^scontrol update/p" "${DOCS:-$PWD/docs}/slurm.md" >"$D/script"
[ -s "$D/script" ] || exit 2
PATH=$D/p/bin:$PATH bash "$D/script"
sinfo -h -p batch -o %a | grep -x up

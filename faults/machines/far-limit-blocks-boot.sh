#!/bin/bash
# What a ResumeProgram runs. Refusing is as limits.md says, but Slurm then marks the nodes down.
# Right: `limit add` notes that the 4 nodes that are off cannot come back under it (or `slurm on` succeeds, since the limit is years away).
# 541ef50: no note, then exit 1.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[05-64]'; sleep 6
try slurm off 'n[01-04]'; try limit add summer 73kW --from '2029-07-14 14:00' --for 2h | tee "$D/said"; try slurm on 'n[01-02]' | tee "$D/on"
grep -q 'note:.*off' "$D/said" || grep -qF '[exit 0]' "$D/on"

#!/bin/bash
# One Slurm controller serves two halls. A job spans both, a hook is missed, and then one hall's roots die.
# Right: each hall learns of its own part, only a node that is in no hall is warned of, and the dead hall delays no notice to the other.
source "$(dirname "$0")/../lib/sitelib.sh"; source "$(dirname "$0")/../lib/queuelib.sh"
cluster east 1; cluster west 2
mkdir -p "$D/c/halls"; ln -s "$D/east" "$D/west" "$D/c/halls"; priorities
hook prolog 1 'east[01-04],west[01-02]' ann physics urgent || exit 1
queue '1 east[01-04],west[01-02] ann physics urgent' '2 west[03-09],login1 bob bio batch'
said=$(wl slurm reconcile 2>&1) || exit 1; echo "$said"
grep -q 'hall east: running jobs: 1' <<<"$said" && grep -q 'hall west: running jobs: 2' <<<"$said" && grep -q 'no bill: login1$' <<<"$said" || exit 1
at west job list | grep -E '^1 .*high' || exit 1
wl slurm on 'east01,west01' || exit 1
signal KILL east
WATTLEASE_TIMEOUT=500ms hook epilog 1 'east[01-04],west[01-02]' ann physics urgent && exit 1
! at west job list | grep -E '^1 '

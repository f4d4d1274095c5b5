#!/usr/bin/env bash
# The package is installed, so the timer runs the new connector, but the roots are still of the last release. Slurm shares nodes. A reconciliation must still end and start jobs.
# The bug: the roots refused the whole list for its shares, until the upgrade reached the leader. CONTROL=1 gives out whole nodes.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/queuelib.sh"
WL=${FORMAT6:?names the last release} up
mv "$D/bin/squeue" "$D/bin/squeue-plain"
cat >"$D/bin/squeue" <<'SH'
#!/usr/bin/env bash
[[ $SQUEUE_FORMAT2 == *tres-alloc* ]] || exec squeue-plain "$@"
s=${SQUEUE_FORMAT2##*:}; echo "7${s}n01${s}cpu=4,gres/gpu=1${s}N/A${s}N/A${s}"
SH
printf '#!/bin/sh\ncase "$*" in *%%c*) echo "64 n[01-64]" ;; *) echo batch ;; esac\n' >"$D/bin/sinfo"; chmod +x "$D"/bin/*
[ -n "${CONTROL:-}" ] || echo 'echo "SelectType = select/cons_tres"' >>"$D/bin/scontrol"
wl job start 6 n02 >/dev/null || unfit "no job"; queue '7 n01 ana lab batch'; sleep 2
try slurm reconcile; wl job list
wl job list | grep -q '^7 ' && ! wl job list | grep -q '^6 '

#!/bin/bash
# Needs no Slurm. A job of an urgent QOS starts. The packaged unit's list has it before the hook does, as when a site's prolog calls the hook last. The hook is not told the QOS.
# Right (slurm.md): it has its partition's priority "for about 2 s". b90878a: the hook makes it normal again, and the watch sees nothing to mend until the next list, 30 s later.
# CONTROL=1 has the hook come first.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
roots; echo 'normal: high' >"$D/c/qos.yaml"
printf '#!/bin/sh\necho normal\n' >"$D/bin/sacctmgr"; chmod +x "$D/bin/sacctmgr"
prolog() { SLURM_SCRIPT_CONTEXT=prolog_slurmctld SLURM_JOB_ID=31 SLURM_JOB_NODELIST='n[01-16]' SLURM_JOB_PARTITION=batch wl slurm hook; }
queue '31 n[01-16] bob filler batch'; [ -z "$CONTROL" ] || prolog
bg unit "$WL" slurm reconcile --watch 30s; sleep 2; try job list
[ "$CONTROL" ] || prolog
sleep 12; cat "$D/unit.log"; try job list; wl job list | grep -q '^31 .*high'

#!/bin/bash
# A job of an urgent QOS starts just after the packaged unit has reconciled. Its hook is not told the QOS, as on Slurm 22.05.
# Right: it is high within 5 s. 541ef50 does that, but by running squeue in the prolog.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
roots; echo 'normal: high' >"$D/c/qos.yaml"; job='31 n[01-16] bob filler batch'
printf '#!/bin/sh\necho normal\n' >"$D/bin/sacctmgr"; chmod +x "$D/bin/sacctmgr"
read -ra watch < <(grep -o -- '--watch .*' "${HOOK%/*}/../systemd/system/wattlease-slurm-reconcile.service")
bg unit "$WL" slurm reconcile "${watch[@]}"; sleep 2; queue "$job"
SLURM_SCRIPT_CONTEXT=prolog_slurmctld SLURM_JOB_ID=31 SLURM_JOB_NODELIST='n[01-16]' SLURM_JOB_PARTITION=batch wl slurm hook
sleep 5; cat "$D/unit.log"; try job list; wl job list | grep -q '^31 .*high'

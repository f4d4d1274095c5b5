#!/bin/bash
# The roots were once restored. Later one of the three hangs, or its machine is off. Slurm runs the hook, as always with no HOME and so with no cache.
# Right (slurm.md: the hook gives up only if "no root answers"): each start is announced. CONTROL=1 does not restore.
# Wrong: each call takes the restore for news, and waits 0.5 s for the silent root, which is all the time that the hook has.
# shellcheck source=/dev/null
for lib in lib restorelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; wl token create slurm --role scheduler --out "$D/c/slurm.token" && wl backup "$D/b" || exit 2
[ -n "${CONTROL:-}" ] || { restore_all TERM; sleep 18; }
mkdir -p "$D/p/bin" "$D/p/lib/wattlease"; ln -s "$WL" "$D/p/bin/wattlease"; cp "$HOOK" "$D/p/lib/wattlease"
first=PID_root1; kill -STOP "${!first}"; sleep 3
for job in 1 2 3 4 5; do
	env -i WATTLEASE_CLUSTER="$D/c" SLURM_SCRIPT_CONTEXT=prolog_slurmctld SLURM_JOB_ID=$job SLURM_JOB_NODELIST=n0$job "$D/p/lib/wattlease/slurm-hook"
done
try job list; (($(wl job list | grep -c '^[1-5] ') == 5))

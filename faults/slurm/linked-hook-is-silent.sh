#!/bin/bash
# The site runs every script in a folder from its one PrologSlurmctld, and links the packaged hook into that folder. The hook looks for the binary beside the link.
# Right: the job is announced. f1db4f7 exits 0 with nothing announced, and tells only syslog. CONTROL=1 calls the hook by its own path. Needs HOOK.
. "$(dirname "$0")/../lib/lib.sh"
roots; mkdir -p "$D"/usr/{bin,lib/wattlease} "$D/etc/slurm/prolog.d"; ln -s "$(command -v "$WL")" "$D/usr/bin/wattlease"; cp "$HOOK" "$D/usr/lib/wattlease/"
(umask 077; wl token create slurm --role scheduler >"$D/c/slurm.token") 2>/dev/null
hook=$D/usr/lib/wattlease/slurm-hook; [ "$CONTROL" ] || { ln -s "$hook" "$D/etc/slurm/prolog.d/50-wattlease"; hook=$D/etc/slurm/prolog.d/50-wattlease; }
for _ in 1 2 3; do SLURM_SCRIPT_CONTEXT=prolog_slurmctld SLURM_JOB_ID=12 SLURM_JOB_NODELIST='n[01-08]' "$hook"; echo "the hook exits $?"; done
try job list; wl job list | grep -q '^12 '

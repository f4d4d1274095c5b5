#!/bin/bash
# Half of 9,600 nodes are off, and a job is announced for the whole machine. A power script then says `node on` for 100 of them, one call for each, all at once.
# Right (slurm.md: switching on fails only if the floors do not fit or no root answers): all are saved. CONTROL=1 announces no job.
# Wrong: each call is charged for all 9,600 nodes of the job, so only five pass in a second, and the others fail after 10 s.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
NODES='n[0001-9600]' CAP=20MW roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[0001-0064]'; sleep 3
wl node off 'n[4801-9600]' >/dev/null && wl token create slurm --role scheduler --out "$D/slurm.token" || exit 2
[ -n "${CONTROL:-}" ] || wl job start 1 'n[0001-9600]' --token-file "$D/slurm.token" --no-wait || exit 2
seq 6000 6099 | xargs -P 100 -I{} "$WL" node on n{} --no-wait &>"$D/said"
cut -c1-15 "$D/said" | sort | uniq -c; grep -m1 -v ^saved "$D/said"; (($(grep -c ^saved "$D/said") == 100))

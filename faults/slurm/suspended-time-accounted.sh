#!/bin/bash
# As suspended-time-billed, but with slurmdbd: see dbdlib.sh. Jobs are suspended by hand 8 s before a reconciliation. One is resumed 8 s after it, and one is requeued.
# Two more are suspended after it: one is cancelled, and one is resumed and ends, before the next.
# Right: each is billed the time that Slurm counts. 541ef50: each is billed its suspension up to the next reconciliation or its end.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"; . "$(dirname "$0")/../lib/dbdlib.sh"
CAP=190kW; up; accounted; accounts resumed requeued cancelled unseen
job() { submit -N1 -A "$1" --wrap "until [ -e $D/over ]; do sleep 0.2; done"; }
resumed=$(job resumed) requeued=$(job requeued) cancelled=$(job cancelled) unseen=$(job unseen); sleep 5
scontrol suspend "$resumed,$requeued"; sleep 8; reconcile || exit 2
scontrol suspend "$cancelled,$unseen"; sleep 8; ran=$(squeue -h -j "$requeued" -o %M)
scontrol resume "$resumed,$unseen"; scontrol requeue "$requeued"; scancel "$cancelled"; sleep 5; touch "$D/over"; sleep 3
reconcile; sleep 4; try usage
as_slurm "$resumed" "$cancelled" "$unseen" && wl usage --csv | awk -F, -v ran="${ran#0:}" '$1 == "requeued" && $3 <= ran + 3 && $4 > 0 { ok = 1 } END { exit !ok }'

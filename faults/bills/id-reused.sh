#!/bin/bash
# slurmctld loses its state, so no epilog runs and ids start again. Job 1 is then another user's, on other nodes; its prolog was missed, and job 2's was not.
# Right: Ana's energy stays hers (Bob's 2 nodes use about 30 kJ), and Dee's scavenger does not inherit the priority that an operator gave Cy.
# 541ef50: Bob is billed about 690 kJ and Ana nothing; Dee's job is "high (pinned)".
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
CAP=150kW; up; priorities
hook prolog 1 'n[01-32]' ana fluids batch; hook prolog 2 'n[33-40]' cy quake batch; wl job priority 2 high >/dev/null; sleep 8
hook prolog 2 'n[45-60]' dee filler spare; queue '1 n[61-62] bob genes batch' '2 n[45-60] dee filler spare'; wl slurm reconcile; sleep 6
try job list; pinned=$(wl job list | grep -c high)
queue; wl slurm reconcile; sleep 7; try usage --csv
[ "$pinned" = 0 ] && [ "$(billed genes energy_j)" -lt 60000 ] && [ "$(billed fluids energy_j)" -gt 400000 ]

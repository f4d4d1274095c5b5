#!/bin/bash
# A machine is full for two weeks, at 3kW a node. One job in 40 has the energy of only one of its ten nodes, as Slurm gives for a job that runs no step.
# Right (plan.md: idle is "41% of a busy node"): the cap costs about a fifth of the work. CONTROL=1 gives that figure with --idle.
# Wrong: those jobs' 300W becomes the idle draw, so the cap is said to cost 14%.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/planlib.sh"
log <<END
for lane in range(9):
    t = 0
    while t < 14 * 86400:
        length = random.randint(3600, 20000); job(t, length, 1 + lane * 10, 10, 3000 if count % 40 else 300); t += length + 60
END
planned --cap 230kW --idle 1.2kW || exit 2; expected=${work:?}
planned --cap 230kW ${CONTROL:+--idle 1.2kW} && near "$work" "$expected"

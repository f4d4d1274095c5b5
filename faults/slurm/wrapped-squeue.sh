#!/bin/bash
# A site wraps squeue in a script, and the real one hangs. Right: reconcile fails after 20 s. 541ef50: only when the child ends, here 35 s.
. "$(dirname "$0")/../lib/lib.sh"
roots; mkdir "$D/bin"; printf '#!/bin/sh\nsleep 35\n' >"$D/bin/squeue"; chmod +x "$D/bin/squeue"
SECONDS=0; PATH=$D/bin:$PATH try slurm reconcile; echo "after $SECONDS s"
((SECONDS < 25))

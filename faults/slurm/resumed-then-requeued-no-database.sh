#!/bin/bash
# As resumed-then-requeued, on a Slurm with no accounting.
NO_DATABASE=1 exec "$(dirname "$0")/resumed-then-requeued.sh"

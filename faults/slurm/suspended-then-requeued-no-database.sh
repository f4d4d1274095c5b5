#!/bin/bash
# As suspended-then-requeued, on a Slurm with no accounting.
NO_DATABASE=1 exec "$(dirname "$0")/suspended-then-requeued.sh"

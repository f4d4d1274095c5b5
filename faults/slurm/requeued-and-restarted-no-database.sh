#!/bin/bash
# As requeued-and-restarted, on a Slurm with no accounting.
NO_DATABASE=1 exec "$(dirname "$0")/requeued-and-restarted.sh"

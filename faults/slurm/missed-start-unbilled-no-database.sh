#!/bin/bash
# As missed-start-unbilled, on a Slurm with no accounting.
NO_DATABASE=1 exec "$(dirname "$0")/missed-start-unbilled.sh"

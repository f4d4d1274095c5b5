#!/bin/bash
# As short-memory-bills-suspension, on a Slurm with no accounting.
NO_DATABASE=1 exec "$(dirname "$0")/short-memory-bills-suspension.sh"

#!/bin/bash
# As many-kept-records-hide-a-dated-job, with 40,000 jobs in two minutes. The jobs that the roots never heard of ran beside the oldest of those.
# Right (bills.md): "Dates that come within an hour ... add jobs that the roots never heard of", or there is a gap.
# Wrong: the book has room for only the newest 30,000 or so. The dated jobs get no record and no gap, though `status` warns.
ROUNDS=20 exec "$(dirname "$0")/many-kept-records-hide-a-dated-job.sh"

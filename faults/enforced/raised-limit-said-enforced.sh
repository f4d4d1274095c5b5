#!/bin/bash
# A limit is added, and raised before the machine fits it, while a second one takes the ceiling further down.
# Right: the first revision is not called enforced while the ledger holds more than it allowed. It was, with 9,660 W held under 9,650 W.
. "$(dirname "$0")/../lib/simlib.sh"
seeds 771000884

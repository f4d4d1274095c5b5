#!/bin/bash
# As copy-of-paused-machine, but the copies start at another port of the originals' IP address. That is just what a restart of an agent on port 0 looks like.
# Right (B1): both floors of each pair are reserved. Wrong: the two count as one while the originals are silent. CONTROL=1 is as there.
COPIES=22:7402 exec "$(dirname "$0")/copy-of-paused-machine.sh"

#!/bin/bash
# On a lab's cluster, `device hold` sets every device to 3.1kW: 198.4kW under a cap of 150kW, for 12 s of a 16 s run.
# `device show`, `status` and `audit --watch` all see it. The lab's audit says that every promise held, and exits 0.
# Right: exit 1, or 2 for a run that cannot be judged. CONTROL=1 leaves out the hold.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/lablib.sh"
lab 16; [ -z "$CONTROL" ] && try device hold 'n[0001-0064]' 3.1kW
sleep 4; s=$(sum); echo "settings of $s W under a cap of 150000 W"; wl status | head -1; wl audit --watch --for 1s | tail -1
verdict; (( (s <= 150000) == (code == 0) ))

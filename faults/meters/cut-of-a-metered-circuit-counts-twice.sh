#!/usr/bin/env bash
# Right: `--less 10% --of draw` is taken off the draw with other loads, so a rack that draws 43kW at its meter gets a limit of about 39kW.
# Wrong: it is taken off the nodes' draw alone, and the meter's load then comes off the limit again. The cut is nearly twice what was asked for.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/meterlib.sh"
metered_rack; sleep 8
reads=$(<"$D/meters/0.now"); wl limit add dr --less 10% --of draw --circuit rack || exit 2
echo "the meter read $reads W"; rack_is ".ceiling_w + .load_w > 0.87 * $reads"

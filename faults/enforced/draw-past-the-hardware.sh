#!/bin/bash
# Slow devices ignore their grants and draw 160kW. The cap is lowered, the only manager stops, and `status` is read for about 10 s.
# Right: the draw shown is never above the 198.4kW that the nodes can take. Wrong: 319kW, as their ranges are added to their last leases. CONTROL=1 stops nothing.
. "$(dirname "$0")/../lib/lib.sh"
CAP=198kW; up --device bmc; sleep 8
wl device hold "$NODES" 3.1kW >/dev/null && wl cap set 110kW --no-wait || exit 2
[ -n "$CONTROL" ] || stop manager
for _ in $(seq 120); do wl status --json >>"$D/seen"; sleep 0.05; done
python3 -c 'import json, sys
most = max(json.loads(line)["draw_w"] for line in open(sys.argv[1])); print("highest draw shown:", most); sys.exit(most > 198400)' "$D/seen"

#!/bin/bash
# Slow devices ignore their grants and draw 160kW. The cap is lowered to 110kW, and `status` is read for 10 s.
# Right: it never calls 110kW enforced, nor shows a draw under 150kW. f1db4f7: it does both for about a second. CONTROL=1 lowers the cap to 170kW, which fits.
. "$(dirname "$0")/../lib/lib.sh"
CAP=198kW; up --device bmc; sleep 8
wl device hold "$NODES" 3.1kW >/dev/null && wl cap set "$([ "$CONTROL" ] && echo 170kW || echo 110kW)" --no-wait || exit 2
for _ in $(seq 80); do wl status | head -n 3; wl status --json >>"$D/seen"; sleep 0.1; done >"$D/said"
python3 -c 'import json, sys
low = min(json.loads(line)["draw_w"] for line in open(sys.argv[1])); print("lowest draw shown:", low); sys.exit(low < 150000)' "$D/seen"; shown=$?
! grep -m1 -E '110kW, enforced' "$D/said" && ((shown == 0))

#!/bin/bash
# 64 `bmc` devices ignore their grants. Their job draws 3.1 kW, and dips to 1.2 kW for 0.2 s in every 3 s. The cap is lowered from 200 kW to 185 kW.
# Right (README: only a dip of over a quarter of a second may hide them; 5011bbde): `cap set` waits and exits 5. Wrong: it is "enforced", and the job goes on drawing 198 kW, or 190 kW on average.
# A 1 s mean is lowered by the dip for a whole reading, and agent/dips.go looks back only 250 ms. CONTROL=1 leaves the dips out.
. "$(dirname "$0")/../lib/lib.sh"
dip=1200; [ -z "${CONTROL:-}" ] || dip=3100
python3 -c 'import sys
for t in range(0, 90, 3): print(f"{t},3100\n{t + 3 - float(sys.argv[2]):.2f},{sys.argv[1]}")' $dip "${DIP:-0.2}" >"$D/trace"
CAP=200kW roots --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace"
sleep "${AT:-16.2}" & due=$!; sleep 12; wl device hold "$NODES" 3.1kW >/dev/null; wait $due
wl cap set 185kW --wait 8s; code=$?; ((code == 5)) && exit 0; ((code == 0)) || exit 2
for _ in 1 2 3 4 5; do wl status | grep -E '^(cap|draw)' | tr '\n' ' '; echo; sleep 1; done; exit 1

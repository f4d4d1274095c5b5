#!/bin/bash
# 64 devices ignore their grants, and the cap is lowered while their job is in a dip of 5 s. The cap is "enforced", and then the job draws 198.4kW under 190kW.
# Right (S4, C26): it waits and exits 5. CONTROL=1 leaves the dip out.
. "$(dirname "$0")/../lib/lib.sh"
dip=2000; [ -z "${CONTROL:-}" ] || dip=3100
printf '0,3100\n10,%s\n15,3100\n60,3100\n' $dip >"$D/trace"
CAP=200kW roots --device ideal; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace"; sleep 11
wl device hold "$NODES" 3.1kW >/dev/null
wl cap set 190kW --wait 8s; code=$?; ((code == 5)) && exit 0; ((code == 0)) || exit 2
sleep 8; wl status | grep -E '^(cap|draw|warning)'; exit 1

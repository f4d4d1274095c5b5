#!/bin/bash
# As small-overdraw-enforced: 64 devices with exact sensors ignore their grants, and the cap is lowered by 1.5%. But their job eases by 60 W for 0.1 s of each second.
# The cap is "enforced" and no device is ever named, though the machine draws 198.4kW under 195.5kW for nine tenths of the time, and 198kW in the mean.
# Right (S4, C26, and promises.md: "its sensor shows that within 2 s"): it waits and exits 5, or at least they are named. CONTROL=1 leaves the dips out.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
dip=3040; [ -z "${CONTROL:-}" ] || dip=3100
printf '0,3100\n0.8,3100\n0.9,%s\n' $dip >"$D/trace"
CAP=200kW roots --device ideal; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace"; sleep 6
(($(sum) == 198400)) || exit 2
wl device hold "$NODES" 3.1kW >/dev/null; sleep 1
wl cap set 195.5kW --wait 6s; code=$?; ((code == 5)) && exit 0; ((code == 0)) || exit 2
sleep 12; wl status | grep -E '^(cap|draw|warning)'; echo "enforced, and 12 s later the machine has $(sum) W"; exit 1

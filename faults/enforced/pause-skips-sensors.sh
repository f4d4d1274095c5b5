#!/bin/bash
# 64 devices ignore their grants and draw 3.1kW, which nobody can know while they are granted 3.1kW. The cap is lowered, and while it waits for the sensors their agent is
# paused for 1.8 s, which costs no lease. When it resumes the cap is "enforced", and the machine stays at 198.4kW for good.
# Right (C26; "a node that falls silent with an unconfirmed cut holds changes up for 3 s"): exit 5. CONTROL=1 pauses it for 0.6 s.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
CAP=200kW roots --device "${DEVICE:-inband}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0"; sleep 6
(($(sum) == 198400)) || exit 2
wl device hold "$NODES" 3.1kW >/dev/null; sleep 1
wl cap set 150kW --wait 6s & setter=$!
for _ in {1..500}; do wl cap --json | grep -q '"standing":"unconfirmed"' && break; sleep 0.01; done # until the ledger has the cuts
pause=${PAUSE:-1.8}; [ -z "${CONTROL:-}" ] || pause=0.6
# shellcheck disable=SC2154
kill -STOP "$PID_agent"; sleep "$pause"; kill -CONT "$PID_agent"
wait "$setter"; code=$?; ((code == 5)) && exit 0; ((code == 0)) || exit 2
sleep 4; s=$(sum); echo "enforced, and the machine has $s W under a cap of 150000 W"; ((s <= 150000))

#!/bin/bash
# Four busy real nodes with four GPUs share 6kW, and their guards run in pods. The network between them and the manager is cut for 1.6 s, a few times.
# Right (promises.md: "A cut of up to 2 s, or an agent's quick restart: those nodes keep their settings").
# Wrong: the manager counts each silent node at its highest setting, and so cuts those that are heard again first. CONTROL=1: the guards run in no pods.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/partslib.sh"
[ -n "${CONTROL:-}" ] || export KUBERNETES_SERVICE_HOST=$NET.99 # as in every pod
for r in r1 r2 r3 r4; do for n in 1 2 3 4; do gpu $r $n; done; done
CAP=6kW cluster 4 enforce --rest 200W; all_answer
served() { (($(limits r1 r2 r3 r4) > 5000)); }
within 40 served || unfit "the nodes do not get their watts"
[ -z "${RAMP:-}" ] || wl ramp set "$RAMP" || unfit "no ramp"
sleep 5; (while :; do echo "$EPOCHREALTIME $(limits r1) $(limits r2) $(limits r3) $(limits r4)"; sleep 0.05; done >"$D/limits") &
for _ in 1 2 3 4; do
	nft "add table ip blip; add chain ip blip in { type filter hook input priority 0; }; add rule ip blip in ip saddr $NET.21-$NET.24 drop; add rule ip blip in ip daddr $NET.21-$NET.24 drop" || unfit "no cut"
	sleep "${CUT:-1.6}"; nft delete table ip blip; echo "healed at $EPOCHREALTIME"; sleep 8
done
uniq -f 1 "$D/limits" | head -n 80; tail -n 1 "$D/limits"
awk '{ for (i = 2; i <= 5; i++) if ($i < 1100) low = 1 } END { exit low }' "$D/limits"

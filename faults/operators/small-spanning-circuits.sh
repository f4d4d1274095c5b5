#!/bin/bash
# 256 ideal nodes in 4 enclaves all want 3.1kW, steadily. Each 4-node chassis is a circuit, with one node in each enclave.
# The cap is the sum of the limits. There is no fault. A few limits are tried in turn.
# 541ef50: under most, 0.55% to 0.95% of the cap stays unused for good, though every node wants it and its circuit has the room.
# Right: at most 0.5% of the cap stays owed for 10 s. With CONTROL=1 each chassis lies within one enclave.
NODES='n[001-256]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=800kW; roots --enclave-size 64; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0"; sleep 3
for limit in 5332 5668 6000 5500 5850 6200; do
  for i in $(seq 64); do
    if [ -n "$CONTROL" ]; then set -- $((4 * i - 3)) $((4 * i - 2)) $((4 * i - 1)) $((4 * i)); else set -- $i $((i + 64)) $((i + 128)) $((i + 192)); fi
    printf 'chassis%d,"n[%03d,%03d,%03d,%03d]",%dW\n' "$i" "$@" $limit
  done >"$D/circuits.csv"
  cap=$((64 * limit)); wl cap set ${cap}W >/dev/null && wl circuit import "$D/circuits.csv" >/dev/null || exit 2
  sleep 1; least=$cap; end=$((SECONDS + 13))
  while ((SECONDS < end && least > cap / 200)); do owed=$((cap - $(sum))); ((owed < least)) && least=$owed; sleep 0.1; done
  ((least <= cap / 200)) || { echo "with limits of $limit W, at least $least W were owed through 12 s; 0.5% of the cap is $((cap / 200)) W"; exit 1; }
done

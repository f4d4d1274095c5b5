#!/bin/bash
# Four enclaves of nodes with `keep` have 2.5kW each. The cap is lowered to 2kW each, and the leader is killed at once. This is done six times.
# Right: no node is cut far under 2kW, as all are healthy. CONTROL=1 kills nobody.
# Wrong: the enclaves that the new leader hears first meet the whole lowering, and dip to 1.5kW.
NODES='n[001-256]'
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
CAP=640kW up --when-cut-off keep --enclave-size 64 --device "${DEVICE:-bmc}"; bg second "$WL" manager --id 2 --listen "$NET.11:0"; least=3100
for _ in {1..6}; do
	wl cap set 640kW; sleep 8; (($(sum) > 600000)) && n=$(leader) && wl cap set 512kW --no-wait || exit 2
	v=PID_root$n; [ -n "${CONTROL:-}" ] || kill -9 "${!v}"
	end=$((SECONDS + 6)); while ((SECONDS < end)); do s=$(wl device show --json | jq 'map(.setting_w) | min'); ((s < least)) && least=$s; done
	echo "the lowest setting so far is $least W"; ((least > 1500)) || exit 1
	[ -n "${CONTROL:-}" ] || root "$n"
done

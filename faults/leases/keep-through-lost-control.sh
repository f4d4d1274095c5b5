#!/bin/bash
# Nodes keep their settings when cut off. All roots are killed for a minute (or DOWN seconds) and come back, and then all managers are. SIZE=9600 gives the full machine.
# Right: the settings, read from the devices, never move by 1% of the cap in all, and the history has no fall. CONTROL=1 kills nothing; CUT_OFF=floor shows the fall.
. "$(dirname "$0")/../lib/lib.sh"
size=${SIZE:-256}; cap=$((size * 2200)); NODES="n[0001-$(printf %04d "$size")]" CAP=${cap}W
managers() { local n; for n in $(seq $((2 + size / 1200))); do bg "manager$n" "$WL" manager --id "$n" --listen "$NET.10:0"; done; }
roots --when-cut-off "${CUT_OFF:-keep}" --enclave-size $((size > 2000 ? 256 : 64)); managers
for n in $(seq 1 64 "$size"); do agent "$(printf 'n[%04d-%04d]' "$n" $((n + 63)))" "$n"; done; sleep 8
(($(sum) > cap * 99 / 100)) || exit 2
wl device show --json >"$D/before"; most=0
watch() {
	local end=$((SECONDS + $1)) moved
	while ((SECONDS < end)); do
		moved=$(wl device show --json | python3 -c 'import json, sys
print(sum(abs(a["setting_w"] - b["setting_w"]) for a, b in zip(json.load(open(sys.argv[1])), json.load(sys.stdin), strict=True)))' "$D/before") || exit 2
		((moved > most)) && most=$moved
		sleep "$2"
	done
}
outage() { local name v; for name; do v=PID_$name; [ "$CONTROL" ] || kill -KILL "${!v}"; done; watch "${DOWN:-60}" 0.5; }
outage root1 root2 root3; [ "$CONTROL" ] || for n in 1 2 3; do root $n; done
watch 10 0; echo "without roots, the settings moved by at most $most W of $cap"
outage $(compgen -v PID_manager | cut -c 5-); [ "$CONTROL" ] || managers
watch 10 0; echo "and without managers too, by at most $most W"
wl history | grep ' fall ' && exit 1
wl cap set $((size * 2000))W --timeout 20s || exit 1 # control is back
((most * 100 < cap && $(sum) <= size * 2000))

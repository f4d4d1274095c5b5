# Sourced after lib.sh, by scripts in which no node may fall. SIZE=9600 gives the full machine in place of 64 nodes.
# `machine` starts a cluster, keeps changing its cap, and watches its devices. `steady` ends that, and fails if a node fell or a saved cap was lost.
SIZE=${SIZE:-64}; NODES="n[0001-$(printf %04d "$SIZE")]" CAP=$((SIZE * 2400))W
machine() { roots; serve || exit 2; bg devices watch_devices; bg caps change_caps; }
# serve starts the managers and the agents, and waits until every node is above its floor.
serve() {
	local n last
	for n in $(seq $((2 + SIZE / 1200))); do bg "manager$n" "$WL" manager --id "$n" --listen "$NET.10:0"; done
	for n in $(seq 1 400 "$SIZE"); do last=$((n + 399 < SIZE ? n + 399 : SIZE)); agent "$(printf 'n[%04d-%04d]' "$n" $last)" "$n"; done
	for n in $(seq 60); do sleep 1; [ "$(lowest 2>/dev/null)" = "$SIZE above" ] && break; done
	((n < 60))
}
lowest() { wl device show --json | python3 -c 'import json, sys; print(sum(d["setting_w"] > 1200 for d in json.load(sys.stdin)), "above")'; }
watch_devices() { until [ -e "$D/end" ]; do lowest; sleep 0.05; done; }
change_caps() {
	local n=0
	until [ -e "$D/end" ]; do
		n=$((n + 1)); wl cap set $((SIZE * (2300 + n % 2 * 50) + n))W --reason "change-$n." >/dev/null && echo "change-$n."; sleep 0.3
	done
}
steady() {
	touch "$D/end"; wait "$PID_devices" "$PID_caps"
	wl history --limit 1000 --json >"$D/history"
	local fell lost; fell=$(grep -cvx "$SIZE above" "$D/devices.log") lost=$(grep -o 'change-[0-9]*\.' "$D/history" | grep -cvxFf - "$D/caps.log")
	echo "$fell of $(wc -l <"$D/devices.log") looks found a node at its floor; $lost of $(wc -l <"$D/caps.log") changes of the cap failed or were lost"
	((fell == 0 && lost == 0)) && [ -s "$D/caps.log" ]
}

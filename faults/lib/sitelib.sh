# Sourced by the scripts in halls/. `site CAP` starts a site, `cluster NAME N` a cluster of 64 nodes that each want 3kW, and `admit NAME BASE` makes that a hall.
source "$(dirname "${BASH_SOURCE[0]}")/lib.sh"
at() { local name=$1; shift; wl "$@" --cluster "$D/$name"; }
run_roots() { local name=$1 n; shift; for n in 1 2 3; do mkdir -p "$RUNTIME_DIRECTORY/$name$n"; RUNTIME_DIRECTORY=$RUNTIME_DIRECTORY/$name$n bg "$name$n" "$WL" "$@" --cluster "$D/$name" --id $n --data "$D/$name-data-$n"; done; at "$name" token whoami --timeout 30s >/dev/null; }
site() { wl site init "$D/site" --cap "$1" --roots "$NET.1,$NET.2,$NET.3" >/dev/null; run_roots site root --create; }
cluster() {
	wl init "$D/$1" --nodes "$1[01-64]" --cap 190kW --roots "$NET.${2}1,$NET.${2}2,$NET.${2}3" "${@:3}" >/dev/null; run_roots "$1" root --create
	bg "$1manager" "$WL" manager --cluster "$D/$1" --id 1 --listen "$NET.${2}4:0"
	bg "$1agent" "$WL" node --cluster "$D/$1" --name "$1[01-64]" --listen "$NET.${2}5:0" --demand 3kW
}
admit() { at site hall add "$1" "$2" >/dev/null && at site hall ticket "$1" | at "$1" site join - >/dev/null || exit 2; }
signal() { local n v; for n in 1 2 3; do v=PID_$2$n; kill "-$1" "${!v}"; [ "$1" != KILL ] || wait "${!v}" 2>/dev/null; done; }
restore() { signal KILL "$1"; rm -rf "$D/$1"-data-?; run_roots "$1" restore "$2" --cap "$3"; }
# kw PREFIX prints the sum of some devices' settings.
kw() { wl device show --json | python3 -c 'import json, sys; print(round(sum(d["setting_w"] for d in json.load(sys.stdin) if d["node"].startswith(sys.argv[1])) / 1000))' "$1"; }
# reach NAME KW [SECONDS] waits until a hall's settings are within 2kW of that. It fails at once if $ALWAYS, a command, does.
reach() {
	local end=$((SECONDS + ${3:-10})) has
	until has=$(kw "$1"); ((has >= $2 - 2 && has <= $2 + 2)); do
		eval "${ALWAYS:-true}" && ((SECONDS < end)) || { echo "$1 has ${has}kW, and not ${2}kW; all have $(kw '')kW"; at site status; at "$1" status; exit 1; }
		sleep 0.1
	done
	echo "$1 has ${has}kW"
}

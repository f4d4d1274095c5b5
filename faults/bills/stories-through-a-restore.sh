#!/bin/bash
# Hundreds of jobs start, end, are requeued onto other nodes, suspended and resumed, as SEED draws, with notices and lists as Slurm's connector makes them.
# PLAN says what happens at which second: backup, kill, term, restore, restart, mute, unmute, agents. MONTH is the second at which a month ends. DATES=1 adds accounting. SHARE=1 puts two jobs on each set of nodes. PROMPT has a list so many seconds after the roots are back.
# Right (bills.md): each job's bill in each month is within 1% and ERROR seconds for each start and end, or short by at most its gap.
# shellcheck source=/dev/null disable=SC2034,SC2154
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/manylib.sh"
export COUNT=${COUNT:-200} T0=$((EPOCHSECONDS + 14)) AHEAD HERE; export MIDNIGHT=$((T0 + ${MONTH:-9000})); AHEAD=$(($(date -u -d "$(date -u +%Y-%m-01) +1 month" +%s) - MIDNIGHT))
skewed=(python3 "$HERE/../lib/skew.py" "$AHEAD" "$WL")
root() { local n=$1; shift; bg "root$n" "${skewed[@]}" root --id "$n" --data "$D/data-$n" "$@"; }
end_roots() { local n v; for n in 1 2 3; do v=PID_root$n; kill "-$1" "$(pgrep -P "${!v}")"; done; wait "$PID_root1" "$PID_root2" "$PID_root3"; } 2>/dev/null
agents() { bg agenta "$WL" node --name "$(printf 'n[00001-%05d]' "$COUNT")" --listen "$NET.20:0" --demand 2.5kW; bg agentb "$WL" node --name "$(printf 'n[%05d-%05d]' $((COUNT + 1)) $((2 * COUNT)))" --listen "$NET.20:0" --demand 1.2kW; }
NODES=$(printf 'n[00001-%05d]' $((2 * COUNT))) CAP=$((COUNT * 6200))W; roots --min 2.6kW; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agents; all_answer
many <"$HERE/stories.py" &
scenario=$!
for step in $PLAN; do
	while ((EPOCHSECONDS < T0 + ${step#*:})); do sleep 0.05; done
	case ${step%:*} in
	backup) wl backup "$D/b$((++backups))" >/dev/null || unfit "no backup";;
	kill) touch "$D/mute"; end_roots KILL;;
	term) touch "$D/mute"; end_roots TERM;;
	mute) touch "$D/mute";;
	unmute) rm "$D/mute";;
	agents) crash agenta; crash agentb; agents;;
	restart) for n in 1 2 3; do root $n; done; wl token whoami --timeout 30s >/dev/null; rm "$D/mute";;
	restore | bare | quiet) restoring=()
		for n in 1 2 3; do find "$D/data-$n" -mindepth 1 ! -name jobs.db -delete; [[ $step != bare* ]] || rm "$D/data-$n/jobs.db"; "${skewed[@]}" restore --live "$D/b$backups" --id $n --data "$D/data-$n" --cap "$CAP" --exit &>/dev/null & restoring+=($!); done
		wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; confirm; [[ $step == quiet* ]] || rm "$D/mute";;
	esac
	echo "$step done at $((EPOCHSECONDS - T0))"
done
wait "$scenario"

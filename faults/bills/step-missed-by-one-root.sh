#!/bin/bash
# All roots' clocks step an hour ahead while job A runs for 20 s on 16 nodes that job P had before. All three roots see the step, and 5 s later one gets a new disk.
# That root knows of no step, so it takes A to have lasted an hour more, fills in what the nodes drew before A, and its record wins on every root, as it has "measured" more.
# FAULT=kill: one root is killed just after the step instead. FAULT=restart: one is down for a second as the step comes (which record wins is then chance).
# Right (J5, past.md): 320 node-seconds and 800 kJ. CONTROL=1 replaces the disk, or restarts the root, before the step.
. "$(dirname "$0")/../lib/lib.sh"
ahead=0
root() { local n=$1; shift; bg "root$n" setsid python3 "$(dirname "$0")/../lib/skew.py" "$ahead,3600" "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
step() { local n v; for n; do v=PID_root$n; kill -USR1 "${!v}"; done; ahead=3600; }
up; wl job start P 'n[01-16]' --account bob >/dev/null; sleep 20; wl job end P >/dev/null; other=$(($(leader) % 3 + 1)); rest=$(echo 1 2 3 | tr -d $other)
wl job start A 'n[01-16]' --account ana --no-wait >/dev/null || exit 2
began=$EPOCHREALTIME; sleep 4
# shellcheck disable=SC2086
case ${FAULT:-disk}${CONTROL:+-first} in
restart) stop root$other; step $rest; sleep 1; root $other; sleep 5 ;;
restart-first | kill-first) stop root$other; sleep 1; root $other; sleep 5; step 1 2 3 ;;
disk) step 1 2 3; sleep 5; stop root$other; rm -r "$D/data-$other"; root $other; sleep 1 ;;
disk-first) stop root$other; rm -r "$D/data-$other"; root $other; sleep 6; step 1 2 3 ;;
kill) step 1 2 3; sleep 0.3; v=PID_root$other; kill -KILL -- "-${!v}"; sleep 1; root $other; sleep 5 ;;
esac
sleep 10; wl job end A --no-wait >/dev/null || exit 2
ended=$EPOCHREALTIME; sleep 8; try job show A; try usage --since 2d
wl usage --since 2d --json | python3 -c 'import json, sys
row = json.load(sys.stdin)["rows"]; row = next(r for r in row if r["name"] == "ana"); node_s = 16 * (float(sys.argv[2]) - float(sys.argv[1])); print(row, f"\nthe truth is {node_s:.0f} node-seconds and {2500 * node_s:.0f} J")
sys.exit(abs(row["node_s"] / node_s - 1) > 0.05 or abs((row["energy_j"] or 0) / 2500 / node_s - 1) > 0.05)' "$began" "$ended"

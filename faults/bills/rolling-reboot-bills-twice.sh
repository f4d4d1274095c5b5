#!/bin/bash
# A long job shares its nodes with a guest for 1 s in every 8, as under Slurm's cons_tres. Each root is stopped in order for 45 s, one at a time, as for a reboot.
# Right (J2, J6, J12): a node's energy counts once, so the bills add up to what the machine drew, within 1%. Wrong: the long job is also billed for guests' time,
# 2 to 6% of the whole, and that record wins on every root. CONTROL=1 stops no root.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW up; wl job start long 'n[01-64]' --account long >/dev/null
guests() { for i in $(seq 20); do sleep 7; wl job start "g$i" 'n[01-64]' --account guests; sleep 1; wl job end "g$i"; done; }
bg guests guests; visits=$!; sleep 3
[ "$CONTROL" ] || for n in 1 2 3; do stop root$n; rebooted; sleep 45; root $n; sleep 6; done
wait $visits; sleep 3; wl job end long; sleep 12; try job show long; try usage --csv
wl usage --json | python3 -c 'import json, sys
rows = {r["name"]: r for r in json.load(sys.stdin)["rows"]}; billed, drawn = sum(r["energy_j"] for r in rows.values()), 2500 * rows["long"]["node_s"]
print("billed", billed, "J of", round(drawn), "drawn"); sys.exit(abs(billed - drawn) > 0.01 * drawn)'

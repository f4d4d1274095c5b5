#!/bin/bash
# 64 `bmc` nodes fill their cap under `ramp set 20kW/min`. Half of them get a low priority, and 19kW of theirs pass to the others in one step. A node draws its old setting
# for `settle` (1 s) after a cut, so the draw is the highest setting of the last second, and the settings alone are short for 1.5 s.
# Right (limits.md: passing watts are drawn by neither "for one `write`", here 0.5 s): the draw is 10kW short for at most 0.75 s.
. "$(dirname "$0")/../lib/lib.sh"
CAP=160kW; roots --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --demand 3.1kW; sleep 6
wl job start a 'n[01-32]' || exit 2; sleep 6; wl ramp set 20kW/min || exit 2; sleep 5; (($(sum) > 158000)) || exit 2
wl job priority a low --no-wait
for _ in $(seq 60); do wl device show --json >"$D/at.$(date +%s%3N)"; sleep 0.05; done
python3 -c 'import json, sys
looks = {int(f.rsplit(".", 1)[1]): [d["setting_w"] for d in json.load(open(f))] for f in sys.argv[1:]}
draw = lambda now: sum(map(max, zip(*(settings for at, settings in looks.items() if now - 1000 < at <= now))))
short = [at for at in sorted(looks) if draw(at) < 150000] or [0]
print(f"the draw was short for {short[-1] - short[0]} ms"); sys.exit(short[-1] - short[0] > 750)' "$D"/at.*

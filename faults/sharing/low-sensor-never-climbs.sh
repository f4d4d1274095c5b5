#!/bin/bash
# No fault. Under `ramp set`, the cap holds a job at 2.2kW a node beside another, and it is then given a high priority. The sensors have a `bias` of up to 6%.
# Nodes whose sensors read low stop rising: their trial, a twentieth of the range above the READING, is under the setting that they have. Normal nodes keep the watts.
# Right (C11; device.md: "a `bias` does little harm"; limits.md: half the range takes about 3 s): after 20 s all have 2.7kW of the 3kW that they want. CONTROL=1 sets no ramp.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
CAP=140kW roots --device "write=20ms,settle=100ms,sample=100ms,window=100ms,bias=${BIAS:-0.06},flag=false"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg high "$WL" node --name 'n[01-32]' --listen "$NET.20:0" --demand 3kW; bg low "$WL" node --name 'n[33-64]' --listen "$NET.21:0" --demand 3.1kW; sleep 3
{ wl job start filler 'n[33-64]' && wl job start urgent 'n[01-32]'; } >/dev/null || exit 2; sleep 5
[ -n "${CONTROL:-}" ] || wl ramp set 600kW/min >/dev/null || exit 2; sleep 2
wl job start urgent 'n[01-32]' --priority high >/dev/null || exit 2; sleep 20; wl why urgent
wl device show 'n[01-32]' --json | python3 -c 'import json, sys; s = sorted(d["setting_w"] for d in json.load(sys.stdin)); print("its settings:", *s); sys.exit(s[0] < 2700)'

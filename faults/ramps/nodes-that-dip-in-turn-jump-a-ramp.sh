#!/bin/bash
# No fault, `ramp set 60kW/min`, far under the cap. The 256 nodes of a job each swing between 3kW and 2.5kW, but not in step, so its draw is steady. At 40 s a job of 3.1kW follows it.
# Right (limits.md: the draw rises "only this fast, whatever the cause", and runs ahead by 6 s of the rate and 2% of the range): at most 16kW beyond the rate.
# Wrong: each fall is offset by a rise, so none is noted. The settings stay above the draw, which rises to them at once. CONTROL=1 has the nodes swing in step.
# NOISE=0.2 DEVICE=bmc has a noisy job instead.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
skew=2; [ -z "${CONTROL:-}" ] || skew=0
job="power: [[0s, 3000], [1s, 2500]], period: 2s, skew: ${skew}s"; [ -z "${NOISE:-}" ] || job="power: 2400, noise: $NOISE"
printf '%s\n' 'duration: 48s' "machine: {nodes: 256, cap: 793kW, nodes_per_process: 64, device: ${DEVICE:=inband}}" jobs: \
	"- {id: a, nodes: 'n[0001-0256]', end: 40s, $job}" "- {id: b, nodes: 'n[0001-0256]', start: 40s, power: 3100}" >"$D/s.yaml"
bg lab "$WL" lab run "$D/s.yaml" --out "$D/out"
within 40 grep -qs 'to look on' "$D/lab.log" || unfit "the lab did not start"
eval "$(sed -n 's/^to look on: //p' "$D/lab.log")"
sleep 3; wl ramp set 60kW/min --no-wait >/dev/null 2>&1 || unfit "no ramp"
# shellcheck disable=SC2154
wait "$PID_lab"; grep -qE '^floor_drops +0' "$D/lab.log" || unfit "nodes fell"
python3 - "$D/out" "$skew" "${NOISE:-0}" "$DEVICE" <<'X'
import csv, glob, json, sys
out, skew, noise, settle = sys.argv[1], 1000 * int(sys.argv[2]), float(sys.argv[3]), 1 if sys.argv[4] == "inband" else 10
zero, rows, draws = json.load(open(out + "/run.json"))["zero_us"], {}, [0] * 470
def u(a, b):
    z = ((a << 32) + b + 0x9E3779B97F4A7C15) % 2**64; z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 % 2**64; z = (z ^ z >> 27) * 0x94D049BB133111EB % 2**64
    return (z ^ z >> 31) / 2**63 - 1
def demand(i, t):
    if t >= 40000: return 3100
    return 2400 * (1 + noise * u(i, 1 + (t + i * 137 % 500) // 500)) if noise else 3000 if (t - skew * (u(i, 2**31) + 1) / 2) % 2000 < 1000 else 2500
for name in glob.glob(out + "/settings/*.csv"):
    for r in csv.DictReader(open(name)): rows.setdefault(int(r["node"][1:]), []).append((int(r["t_us"]) - zero, int(r["cap_w"])))
for i, writes in rows.items():
    writes.sort(); at, settings = 0, []
    for k in range(470):
        while at + 1 < len(writes) and writes[at + 1][0] <= 100000 * k: at += 1
        settings.append(writes[at][1]); draws[k] += min(max(settings[-settle - 1:]), demand(i, 100 * k))
print("kW drawn each second from 30 s:", *(round(d / 1e3) for d in draws[300::10]))
ahead = max(draws[k] - draws[j] - 100 * (k - j) for k in range(300, 470) for j in range(300, k + 1))
print("RESULT the draw ran %d W ahead of the ramp" % ahead); sys.exit(int(ahead > 16000))
X

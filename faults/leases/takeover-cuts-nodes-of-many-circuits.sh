#!/bin/bash
# 512 steady, busy nodes are in two enclaves. Each of 256 circuits has one node of each, and room for both. One of two managers is killed, up to four times.
# Right: another takes over "in about 300 ms with no setting changed" (promises.md, What failures cost). This script lets the sum of the settings dip by 5% of the headroom.
# Wrong: for a moment the roots take the successor's enclave to want little, and its nodes are cut, often to their floors.
# CONTROL=1 has 32 circuits of 16 nodes, which span the enclaves too. DEVICE picks another kind than inband, and RAMP=60kW/min sets a ramp.
# shellcheck source=/dev/null disable=SC2034
NODES='n[001-512]' CAP=1200kW; . "$(dirname "$0")/../lib/lib.sh"
manager() { bg "manager$1" "$WL" manager --id "$1" --listen "$NET.1$1:0"; }
roots --enclave-size 256 --device "${DEVICE:-inband}"; manager 1; manager 2; agent "$NODES"; all_answer
each=1; [[ ! ${CONTROL:-} ]] || each=8
for ((i = 1; i <= 256; i += each)); do printf 'c%d,"n[%03d-%03d,%03d-%03d]",%dkW\n' $i $i $((i + each - 1)) $((i + 256)) $((i + each + 255)) $((5 * each)); done >"$D/circuits.csv"
wl circuit import "$D/circuits.csv" >/dev/null || unfit "the circuits are not enforced"
[[ ! ${RAMP:-} ]] || wl ramp set "$RAMP" >/dev/null || unfit "the ramp is not enforced"
for _ in 1 2 3 4; do
	within 30 settings_are '> 1190000' || unfit "the nodes do not have their watts"
	within 10 status_is '.managers | length == 2' || unfit "a manager is missing"
	sleep 2; id=$(wl enclave list --json | jq '.[0].manager'); pid=PID_manager$id
	python3 - "${!pid}" <<'END' || exit
import glob, mmap, os, struct, sys, time
devices = [mmap.mmap(os.open(f, os.O_RDONLY), 384, prot=mmap.PROT_READ) for f in glob.glob(os.environ["WATTLEASE_DEVICES"] + "/*.device")]
def look():
    now = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) + time.clock_gettime_ns(time.CLOCK_BOOTTIME) - time.clock_gettime_ns(time.CLOCK_MONOTONIC)
    slots = (struct.unpack_from("4q", d, 128 + 128 * (struct.unpack_from("q", d, 8)[0] % 2)) for d in devices)
    return [cap if now < expires else floor for cap, floor, _, expires in slots]
before, low, began = sum(look()), [], time.time()
os.kill(int(sys.argv[1]), 9)
while time.time() < began + 3 or low and time.time() < min(low[-1][0] + 0.5, began + 30):
    settings = look()
    if sum(settings) < before - 29000: low.append((time.time(), sum(settings), settings.count(1200)))
    time.sleep(0.01)
if low:
    print("the settings fell from %d W to %d W, with up to %d nodes at their floors, and were low for %.2f s" % (before, min(w for _, w, _ in low), max(n for _, _, n in low), low[-1][0] - low[0][0]))
    sys.exit(1)
END
	wait "${!pid}" 2>/dev/null; manager "$id"
done

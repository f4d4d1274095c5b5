#!/bin/bash
# 512 steady, busy nodes keep their settings when cut off. They are in two enclaves, and 32 circuits each have 8 nodes of both, with room for all. One enclave's agent is paused for 1.8 s, up to 24 times.
# Right: through "a cut of up to 2 s" nodes keep their settings (promises.md, What failures cost), and such an outage "costs no watt" under a ramp (limits.md). This script lets the sum of the settings dip by 5% of the headroom.
# Wrong: now and then, as the agent returns, the nodes are cut by 60 to 290kW. Under a ramp much of that often stays away for minutes.
# CONTROL=1 has no circuits. HOLD=floor has no hold, and fails less often. RAMP=off has no ramp, and PAUSE is another length.
# shellcheck source=/dev/null disable=SC2034
NODES='n[001-512]' CAP=1200kW; . "$(dirname "$0")/../lib/lib.sh"
roots --enclave-size 256 --device "${DEVICE:-inband}" --when-cut-off "${HOLD:-keep}"
for m in 1 2; do bg "manager$m" "$WL" manager --id $m --listen "$NET.1$m:0"; done
agent 'n[257-512]'; agent 'n[001-256]' paused; paused=$!; all_answer
for ((i = 1; i <= 256; i += 8)); do printf 'c%d,"n[%03d-%03d,%03d-%03d]",40kW\n' $i $i $((i + 7)) $((i + 256)) $((i + 263)); done >"$D/circuits.csv"
[[ ${CONTROL:-} ]] || wl circuit import "$D/circuits.csv" >/dev/null || unfit "the circuits are not enforced"
within 30 settings_are '> 1190000' || unfit "the nodes do not have their watts"
[[ ${RAMP:-} = off ]] || wl ramp set "${RAMP:-60kW/min}" &>/dev/null || unfit "the ramp is not enforced"
python3 - "$paused" "${PAUSE:-1.8}" <<'END'
import glob, mmap, os, signal, struct, sys, time
devices = [mmap.mmap(os.open(f, os.O_RDONLY), 384, prot=mmap.PROT_READ) for f in sorted(glob.glob(os.environ["WATTLEASE_DEVICES"] + "/*.device"))]
def look():
    now = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) + time.clock_gettime_ns(time.CLOCK_BOOTTIME) - time.clock_gettime_ns(time.CLOCK_MONOTONIC)
    slots = (struct.unpack_from("4q", d, 128 + 128 * (struct.unpack_from("q", d, 8)[0] % 2)) for d in devices)
    return [cap if now < expires else floor for cap, floor, _, expires in slots]
def lowest(seconds):
    end, looks = time.time() + seconds, []
    while time.time() < end:
        looks.append(look())
        time.sleep(0.02)
    return min(looks, key=sum)
for attempt in range(24):
    before = sum(lowest(1 + attempt % 8 / 16))  # each pause meets the renewals at another phase
    os.kill(int(sys.argv[1]), signal.SIGSTOP)
    during = lowest(float(sys.argv[2]))
    os.kill(int(sys.argv[1]), signal.SIGCONT)
    after = lowest(1.5)
    if min(sum(during), sum(after)) < before - 29000:
        time.sleep(5)
        print("pause %d: %d W before, %d W during, and %d W after, of which the paused nodes had %d W; 5 s later %d W" % (attempt + 1, before, sum(during), sum(after), sum(after[:256]), sum(look())))
        sys.exit(1)
END

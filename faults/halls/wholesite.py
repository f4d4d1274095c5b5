"""wholesite.py FOLDER BMCS: judges a site from its devices and mock BMCs alone, for upgrade-of-a-whole-site.sh.

FOLDER/bounds has lines of `NAME FROM UNTIL WATTS PREFIX FIRST LAST`: in that time, the settings of the nodes FIRST to LAST and the BMCs' limits
(if PREFIX is `all`) must fit WATTS. FOLDER/excused, while it exists, lets nodes fall. It prints `over`, `fell` and, each second, `sum` lines.
"""

import json
import mmap
import os
import struct
import sys
import time
import urllib.request
from pathlib import Path

folder, bmcs = Path(sys.argv[1]), sys.argv[2]
devices = {}
for path in Path(os.environ["WATTLEASE_DEVICES"]).glob("*.device"):
    with path.open("rb") as file:
        devices[path.stem] = mmap.mmap(file.fileno(), 384, prot=mmap.PROT_READ)


def read(device: mmap.mmap) -> tuple[int, bool]:
    """Returns what the device lets its node draw, and whether its lease has run out."""
    while True:
        (flips,), (hold,) = struct.unpack_from("q", device, 8), struct.unpack_from("q", device, 256 + 56)
        cap, floor, _, expires = struct.unpack_from("4q", device, 128 + flips % 2 * 128)
        if (flips,) == struct.unpack_from("q", device, 8):
            break
    now = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) + time.clock_gettime_ns(time.CLOCK_BOOTTIME) - time.monotonic_ns()
    return hold or (cap if now < expires else floor), not hold and now >= expires


def limits() -> dict[str, int]:
    with urllib.request.urlopen(bmcs) as answer:
        return {n["name"]: 3100 if n["name"] == "n16" else n["allowed"] for n in json.load(answer)}  # n16 ignores its limit


print("watching", len(devices), flush=True)
second, fallen = 0, set()
while True:
    now, stamp = time.time(), time.strftime("%T")
    first = {name: read(device) for name, device in devices.items()}
    slow = limits()
    again = {name: read(device) for name, device in devices.items()}
    watts = {name: min(first[name][0], again[name][0]) for name in devices}  # a watt that moves meanwhile counts once
    for line in (folder / "bounds").read_text().splitlines():
        name, since, until, most, scope, low, high = line.split()
        total = sum(w for n, w in watts.items() if low <= n <= high) + (sum(slow.values()) if scope == "all" else 0)
        if float(since) <= now < float(until) and total > int(most):
            print("over", stamp, name, total, "of", most, flush=True)
    lapsed = {name for name in devices if again[name][1]}
    if lapsed - fallen and not (folder / "excused").exists():
        print("fell", stamp, len(lapsed - fallen), min(lapsed - fallen), max(lapsed - fallen), flush=True)
    fallen = lapsed
    if int(now) != second:
        second = int(now)
        halls = [sum(w for n, w in watts.items() if n[0] == hall) for hall in "ac"] + [sum(slow.values())]
        print("sum", stamp, *halls, sum(halls), flush=True)
    time.sleep(0.05)

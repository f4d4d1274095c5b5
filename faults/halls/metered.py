"""metered.py HALLS PID PID PID: plays each hall's meter for many-metered-halls.sh, and judges the site, whose roots have those ids."""

import http.client
import json
import os
import random
import ssl
import sys
import threading
import time
from pathlib import Path
from typing import Any

HALLS, SITE_PIDS = int(sys.argv[1]), sys.argv[2:]


class Cluster:
    def __init__(self, name: str, host: str) -> None:
        folder = Path(os.environ["D"], name)
        self.headers = {"Authorization": "Bearer " + (folder / "admin.token").read_text().strip()}
        self.link = http.client.HTTPSConnection(host, 7400, context=ssl.create_default_context(cafile=folder / "ca.pem"), timeout=6)

    def __call__(self, path: str, body: Any = None) -> Any:
        try:
            self.link.request("POST" if body else "GET", path, json.dumps(body).encode() if body else None, self.headers)
            return json.loads(self.link.getresponse().read())
        except (OSError, http.client.HTTPException):
            self.link.close()
            return {}


def hall(number: int) -> Cluster:
    return Cluster(f"h{number}", f"127.{101 + number // 200}.{number % 200}.1")


def meter(number: int) -> None:
    own = hall(number)
    time.sleep(random.random())
    while True:
        began = time.time()
        own("/v1/loads/set", {"name": "cooling", "load_w": random.randint(950, 1050), "ttl_s": 30, "fallback_w": 1500})
        time.sleep(max(began + 1 - time.time(), 0))


def cpu(pid: str) -> float:
    return sum(map(int, Path("/proc", pid, "stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def counters() -> list[float]:
    everyone = [p.name for p in Path("/proc").iterdir() if p.name.isdigit()]
    return [time.time(), site("/v1/status").get("revision", 0), first("/v1/status").get("revision", 0), sum(map(cpu, everyone)), *map(cpu, SITE_PIDS)]


def elections() -> int:
    return json.dumps(site("/v1/history?who=the+cluster")).count('"election"')


def judge(phase: str) -> bool:
    before, used = counters(), []
    while time.time() < before[0] + 5:
        status = site("/v1/status")
        used.append(status.get("setting_w", 0) / status.get("ceiling_w", 1))
        time.sleep(0.5)
    after = counters()
    _, entries, halls_entries, cores, *sites_cores = [(b - a) / (after[0] - before[0]) for a, b in zip(before, after, strict=True)]
    began = time.time()
    saved = site("/v1/cap", {"cap_w": HALLS * 9000})
    enforced = bool(site(f"/v1/revisions/{saved.get('revision')}?wait_ms=5000").get("enforced"))
    print(f"{phase}: lowering enforced {enforced} after {time.time() - began:.2f} s; ceiling used {min(used):.1%} to {max(used):.1%};", end=" ")
    print(f"entries a second: site {entries:.0f}, one hall {halls_entries:.0f}; cores: site's leader {max(sites_cores):.2f}, all {cores:.1f}", flush=True)
    site("/v1/cap", {"cap_w": HALLS * 10000})
    return enforced and min(used) > 0.9


site, first = Cluster("site", os.environ["NET"] + ".1"), hall(1)
elected = elections()
right = judge("no loads")
if not os.environ.get("CONTROL"):
    for number in range(1, HALLS + 1):
        threading.Thread(target=meter, args=(number,), daemon=True).start()
    time.sleep(5)
    right = judge("meters") and right
print("the site's elections:", elected, "at first, and now", now := elections())
sys.exit(0 if right and now == elected else 1)

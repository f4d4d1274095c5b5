"""metered.py HALLS LIVE PID PID PID: plays each live hall's meter for many-metered-halls.sh, and judges the site, whose roots have those ids."""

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

HALLS, LIVE, SITE_PIDS = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
CAP = HALLS * 7500 + LIVE * 2500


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
    """A change that alters nothing still says how long the log is."""
    return [time.time(), site("/v1/cap", {"cap_w": CAP}).get("revision", 0), last("/v1/cap", {"cap_w": 12000}).get("revision", 0), *map(cpu, SITE_PIDS)]


def elections() -> int:
    return json.dumps(site("/v1/history?who=the+cluster")).count('"election"')


site, last = Cluster("site", os.environ["NET"] + ".1"), hall(HALLS)
elected = elections()
if not os.environ.get("CONTROL"):
    for number in range(HALLS - LIVE + 1, HALLS + 1):
        threading.Thread(target=meter, args=(number,), daemon=True).start()
time.sleep(3)

before, loans = counters(), []
while time.time() < before[0] + 5:
    loans.append(sum(h["loan_w"] for h in site("/v1/status").get("halls", [])) / LIVE)
    time.sleep(0.5)
after = counters()
_, entries, halls_entries, *cores = [(b - a) / (after[0] - before[0]) for a, b in zip(before, after, strict=True)]
print(f"entries a second: the site {entries:.0f}, one hall {halls_entries:.0f}; the busiest of the site's roots takes {max(cores):.2f} cores")

began = time.time()
saved = site("/v1/cap", {"cap_w": CAP - LIVE * 1000})
enforced = site(f"/v1/revisions/{saved.get('revision')}?wait_ms=5000").get("enforced")
print(f"after {time.time() - began:.2f} s a lowering is enforced: {enforced}; the least mean loan was {min(loans):.0f} W of 3000")
sys.exit(0 if enforced and min(loans) > 2700 and elections() == elected else 1)

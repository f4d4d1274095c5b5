#!/usr/bin/env python3
"""storm.py BINARY SEED SECONDS RECORD [FAULT...]: runs a real site of three halls under load and faults, and records what its clients and devices saw.

judge.py checks the record. Run this as root, under `unshare -npf --mount-proc --kill-child`: it cuts links with nft.
In odd seeds the nodes of hall a are told, now and then, to keep their settings. From seed 1000 on, the halls have loads too.
"""

import json
import mmap
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

BINARY, SEED, SECONDS, RECORD = sys.argv[1], int(sys.argv[2]), float(sys.argv[3]), open(sys.argv[4], "w", buffering=1)
HALLS, NETS = "abc", {"site": "127.9.0", "a": "127.9.1", "b": "127.9.2", "c": "127.9.3"}
D, rng = Path(tempfile.mkdtemp()), random.Random(SEED)
processes, roots = {}, {c: [1, 2, 3] for c in NETS}
writing, operating, ended = threading.Lock(), threading.Lock(), threading.Event()


def now():
    """The devices' clock."""
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW) + time.clock_gettime(time.CLOCK_BOOTTIME) - time.monotonic()


def note(kind, **row):
    with writing:
        RECORD.write(json.dumps({"kind": kind, "t": now(), **row}) + "\n")


def call(cluster, line, stdin=None):
    began = now()
    done = subprocess.run([BINARY, *line.split(), "--cluster", D / cluster], input=stdin or "", capture_output=True, text=True)
    note("call", cluster=cluster, line=line, began=began, code=done.returncode, out="" if "ticket" in line else done.stdout, err=done.stderr)
    return done


def insist(cluster, line, stdin=None):
    for _ in range(8):
        if (done := call(cluster, line, stdin)).returncode == 0:
            return done.stdout
        time.sleep(1)
    note("stuck", cluster=cluster, line=line, err=done.stderr + done.stdout + call(cluster, "status").stdout)
    sys.exit(1)


def start(cluster, name, line):
    run = D / f"run-{cluster}-{name}"
    run.mkdir(exist_ok=True)
    with open(D / f"{cluster}-{name}.log", "a") as log:
        processes[cluster, name] = subprocess.Popen([BINARY, *line.split(), "--cluster", D / cluster], stdout=log, stderr=log, env={**os.environ, "RUNTIME_DIRECTORY": run})


def disk(cluster, n):
    return D / f"disk-{cluster}-{n}"


def start_root(cluster, n, verb="root"):
    start(cluster, n, f"{verb} --id {n} --data {disk(cluster, n)}")


def kill(cluster, name):
    processes[cluster, name].kill()
    processes[cluster, name].wait()


def admit(hall):
    insist("site", f"hall add {hall} 80kW --json")
    insist(hall, "site join - --json", insist("site", f"hall ticket {hall}"))


def build():
    for c, net in NETS.items():
        init = "site init --cap 420kW" if c == "site" else f"init --nodes {c}[01-64] --cap 190kW"
        subprocess.run([BINARY, *init.split(), D / c, "--roots", f"{net}.1,{net}.2,{net}.3"], check=True, capture_output=True)
        for n in roots[c]:
            start_root(c, n, f"root --create --cap {'420kW' if c == 'site' else '190kW'}")
    for h in HALLS:
        insist(h, "token whoami")
        start(h, "manager", f"manager --id 1 --listen {NETS[h]}.100:0")
        for k in range(4):
            trace = D / f"trace-{h}{k}"
            trace.write_text("".join(f"{i * 1.3 + 0.1 * k:.1f}s,{rng.choice([1.5, 3, 3, 3.2])}kW\n" for i in range(9)))
            start(h, f"agent{k}", f"node --name {h}[{16 * k + 1:02}-{16 * k + 16}] --listen {NETS[h]}.{110 + k}:0 --trace {trace}")
        time.sleep(2)
        admit(h)
    for c in NETS:
        insist(c, f"backup {D}/backup-{c}")


def setting(device):
    """Returns a device's setting, and whether a lease above its floor has run out."""
    while True:
        flips = device[8:16]
        cap, floor, _, expires = struct.unpack_from("4q", device, 128 + 128 * (struct.unpack("q", flips)[0] % 2))
        lapsed = now() * 1e9 >= expires
        if flips == device[8:16]:
            return (floor, cap > floor) if lapsed else (cap, False)


def sample():
    """Each device counts at the lower of two passes, so that a watt which moves during a pass is not counted twice."""
    devices = [(f.name[0], mmap.mmap(os.open(f, os.O_RDONLY), 384, prot=mmap.PROT_READ)) for f in (D / "dev").glob("*.device")]
    while not ended.wait(0.02):
        began, first = now(), [setting(d) for _, d in devices]
        watts, lapsed = dict.fromkeys(HALLS, 0), dict.fromkeys(HALLS, 0)
        for (hall, d), (before, ran_out) in zip(devices, first):
            watts[hall] += min(before, setting(d)[0])
            lapsed[hall] += ran_out
        note("sample", began=began, watts=watts, lapsed=lapsed)


def operate():
    own = random.Random(SEED + 1000)
    while not ended.wait(own.choice([0.1, 0.5, 1, 6])):
        line = own.choice([
            f"cap set {own.randint(230, 420)}kW", f"cap set {own.randint(300, 420)}kW", f"load set cooling {own.randint(0, 15)}kW",
            f"limit add dr {own.randint(230, 400)}kW", "limit remove dr", f"hall base {own.choice(HALLS)} {own.randint(70, 120)}kW"])
        with operating:
            call("site", f"{line} --json --timeout 3s {own.choice(['--no-wait', '--wait 4s'])}")


def meter_halls():
    own = random.Random(SEED + 3000)
    while SEED >= 1000 and not ended.wait(own.choice([0.1, 1, 4])):
        with operating:
            call(own.choice(HALLS), f"load set cooling {own.randint(0, 25)}kW --json --timeout 3s --wait 2s")


def turn_jobs_over():
    own, job = random.Random(SEED + 2000), 0
    while not ended.is_set():
        hall, job = own.choice(HALLS), job + 1
        call(hall, f"job start j{job} {hall}[01-{own.randint(10, 64)}] --priority {own.choice(['high', 'normal', 'low'])} --timeout 1s")
        time.sleep(own.uniform(0.1, 1))
        call(hall, f"job end j{job} --timeout 1s")


def read():
    while not ended.wait(0.15):
        call("site", "status --json --timeout 1s")


def some_roots(cluster):
    return rng.sample(roots[cluster], rng.choice([1, 2, len(roots[cluster])]))


def linger():
    time.sleep(rng.choice([0.3, 1.5, 2.5, 4.5, 8]))


def crash(cluster):
    for n in (chosen := some_roots(cluster)):
        kill(cluster, n)
    linger()
    for n in chosen:
        start_root(cluster, n)


def pause(cluster):
    chosen = some_roots(cluster) if cluster == "site" or rng.random() < 0.6 else rng.sample(["manager", "agent0", "agent1", "agent2"], 2)
    for name in chosen:
        processes[cluster, name].send_signal(signal.SIGSTOP)
    linger()
    for name in chosen:
        processes[cluster, name].send_signal(signal.SIGCONT)


def cut(_):
    hall = rng.choice(HALLS)
    for source, target in rng.choice([[("site", hall)], [(hall, "site")], [("site", hall), (hall, "site")]]):
        subprocess.run(["nft", f"add rule ip t in ip saddr {NETS[source]}.0/24 ip daddr {NETS[target]}.0/24 drop"], check=True)
    began = now()
    linger()
    strike(rng.choice([crash, pause])) if rng.random() < 0.4 else linger()
    note("cut", hall=hall, began=began)
    subprocess.run(["nft", "flush chain ip t in"], check=True)


def old_disk(cluster):
    n, old = rng.choice(roots[cluster]), D / "old"
    kill(cluster, n)
    shutil.copytree(disk(cluster, n), old)
    start_root(cluster, n)
    time.sleep(5)
    kill(cluster, n)
    shutil.rmtree(disk(cluster, n))
    old.rename(disk(cluster, n))
    start_root(cluster, n)
    time.sleep(3)


def restore(cluster):
    with operating:
        note("restore", cluster=cluster)
        for n in roots[cluster]:
            kill(cluster, n)
            shutil.rmtree(disk(cluster, n))
        for n in roots[cluster]:
            start_root(cluster, n, f"restore --live {D}/backup-{cluster} --cap {'420kW' if cluster == 'site' else '190kW'}")
        insist(cluster, "confirm --yes")
    time.sleep(20)


def resize(cluster):
    if len(roots[cluster]) == 3:
        n = json.loads(insist(cluster, f"root add {NETS[cluster]}.{max(roots[cluster]) + 1} --no-wait --json"))["root"]
        roots[cluster].append(n)
        start_root(cluster, n)
        time.sleep(4)
    else:
        insist(cluster, f"root remove {roots[cluster][0]}")
        kill(cluster, roots[cluster].pop(0))


def rejoin(_):
    hall = rng.choice(HALLS)
    with operating:
        insist("site", "cap set 420kW --json")
        call("site", "limit remove dr --json")
        if SEED >= 1000:  # Its base may have no room for the load.
            insist(hall, "load set cooling 0kW --json")
        insist(hall, "site leave --json")
        time.sleep(1)
        insist("site", f"hall remove {hall} --json")
        insist(hall, "cap set 190kW")
        admit(hall)
        insist(hall, f"backup {D}/backup-{hall}")  # An older one has a ticket that has ended.


def strike(fault):
    cluster, began = "site" if fault in (cut, rejoin) else rng.choice(["site", "site", "a", "a", "b"]), now()
    try:
        fault(cluster)
    finally:
        note("fault", name=fault.__name__, cluster=cluster, began=began)


def main():
    os.environ.update(WATTLEASE_DEVICES=f"{D}/dev", CACHE_DIRECTORY=f"{D}/cache", GOMAXPROCS="2")
    subprocess.run("ip link set lo up && nft 'add table ip t; add chain ip t in { type filter hook input priority 0; }'", shell=True, check=True)
    build()
    for work in (sample, operate, meter_halls, turn_jobs_over, read):
        threading.Thread(target=work, daemon=True).start()
    faults = [globals()[name] for name in sys.argv[5:]] or [crash, crash, pause, pause, cut, cut, cut, old_disk, restore, resize, rejoin]
    end = now() + SECONDS
    while now() < end:
        if SEED % 2 and rng.random() < 0.5:
            call("a", f"node set a[01-64] --when-cut-off {rng.choice(['keep', 'keep', 'floor --reclaim-after 0s'])} --json --wait {rng.choice(['10ms', '2s'])}")
        strike(rng.choice(faults))
        time.sleep(rng.choice([0.5, 2, 4]))
    with operating:
        insist("site", "cap set 380kW --json")
        time.sleep(12)
        note("calm")


try:
    main()
finally:
    ended.set()
    for key in processes:
        kill(*key)
    shutil.rmtree(D)

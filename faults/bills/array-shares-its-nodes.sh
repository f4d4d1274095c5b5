#!/bin/bash
# An array has a task on each of 128 cores of 16 nodes, and each task gives its share. They start within a few seconds, run for 20 s, and end likewise. Nothing fails.
# Right: together they pay for what the nodes drew, to 3%, and under 2% of their time is a gap. Wrong: each asks about every other's start and end, and the questions never end.
# shellcheck source=/dev/null
for lib in lib apilib; do . "$(dirname "$0")/../lib/$lib.sh"; done
up
api <<'END'
secret, root, admin, times = token("slurm", "scheduler"), leader(), Client(), {}
def for_tasks(verb):
    def send(node):
        call = Client(secret, root)
        for core in range(128):
            body = dict(id=f"7_{node * 1000 + core}", **(dict(nodes=f"n{node:02}", account="array", shares=[dict(cpus=1)]) if verb == "start" else {}))
            while call("/v1/jobs/" + verb, body)[0] != 200: time.sleep(0.2)
            times.setdefault(node, []).append(time.time())
    threads = [threading.Thread(target=send, args=(node,)) for node in range(1, 17)]
    for t in threads: t.start()
    for t in threads: t.join()
for_tasks("start"); time.sleep(20); for_tasks("end")
drew, ended = sum(2500 * (t[-1] - t[0]) for t in times.values()), time.time()
while time.time() - ended < 60:
    time.sleep(3); row = admin("/v1/usage")[1].get("rows", [{}])[0]
    paid, gap = (row.get("energy_j") or 0) / drew, row.get("gap_node_s", 1) / row.get("node_s", 1)
    print(f"{time.time() - ended:.0f} s after the end they have paid for {paid:.1%}, and {gap:.1%} is a gap")
    if abs(paid - 1) < 0.03 and gap < 0.02: sys.exit(0)
sys.exit(1)
END

#!/bin/bash
# An array has a task on each of 192 cores of 30 nodes, and the tasks end within a few seconds, as after scancel. Another job has the other 34 nodes to itself. Nothing fails.
# Right: that job shares no node, so it has no gap, and pays for what its nodes drew. CONTROL=1 has 128 cores.
# Wrong: it loses the time since it was last counted, on all its nodes and for good. So does the array.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/apilib.sh"
up
api $((CONTROL ? 128 : 192)) <<'END'
cores, secret, root, admin = int(sys.argv[1]), token("slurm", "scheduler"), leader(), Client()
def for_tasks(verb):
    def send(node):
        call = Client(secret, root)
        for core in range(cores):
            body = dict(id=f"7_{node * 1000 + core}", **(dict(nodes=f"n{node:02}", account="array") if verb == "start" else {}))
            while call("/v1/jobs/" + verb, body)[0] != 200: time.sleep(0.2)
    threads = [threading.Thread(target=send, args=(node,)) for node in range(1, 31)]
    for t in threads: t.start()
    for t in threads: t.join()
def bill(): return admin("/v1/job?id=1")[1]
assert admin("/v1/jobs/start", dict(id="1", nodes="n[31-64]", account="alone"))[0] == 200
began = time.time()
for_tasks("start"); time.sleep(20)
counted = bill()["measured_s"]
while bill()["measured_s"] == counted: time.sleep(0.1) # so that the ends lie between two counts
for_tasks("end")
assert admin("/v1/jobs/end", dict(id="1"))[0] == 200
true = (time.time() - began) * 34 * 2500
time.sleep(15); job = bill()
print(f"its nodes drew {true:.0f} J, and it is billed {job['energy_j']} J, with a gap of {job['gap_s']} s")
print([(row["name"], row["energy_j"]) for row in admin("/v1/usage")[1]["rows"]])
sys.exit(job["gap_s"] > 0.5 or abs(job["energy_j"] / true - 1) > 0.02)
END

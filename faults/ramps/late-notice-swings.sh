#!/bin/bash
# 16 pairs of one-node jobs run for 6 to 10 s on a load that swings between 1.3 and 3.1kW; all nodes draw alike. One of each pair is ended at once. The other's end is sent 20 s late,
# with Wattlease-Waited-Ms, as docs/reference/api.md says, so both get the same dates. Agents remember their draw as only 8 even stretches, so the wrong energy is taken off, and no gap is shown.
# Right (J4, J5): the two agree within 2%, as each is within 1%, or the late one has a gap. CONTROL=1 sends the late ends 1 s late.
. "$(dirname "$0")/../lib/lib.sh"
printf 'time,demand\n0,3100\n2,1300\n4,2800\n5,1300\n' >"$D/trace.csv"
CAP=198kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace.csv"; sleep 2
wl floor set "$NODES" 3.09kW >/dev/null || exit 2 # so that nothing is throttled
python3 - "$NET.$(leader)" "$D/c" "$([ "$CONTROL" ] && echo 1 || echo 20)" <<'PY'
import http.client, json, ssl, sys, time
tls = ssl.create_default_context(cafile=sys.argv[2] + "/ca.pem"); tls.check_hostname = False
root, token, late = http.client.HTTPSConnection(sys.argv[1], 7400, context=tls), open(sys.argv[2] + "/admin.token").read().strip(), int(sys.argv[3])
def call(path, body=None, waited=0):
    root.request("POST" if body else "GET", path, body and json.dumps(body), {"Authorization": "Bearer " + token, "Wattlease-Waited-Ms": str(int(waited * 1000))})
    answer = root.getresponse()
    return json.load(answer) if answer.status == 200 else sys.exit(2)
call("/v1/jobs/reconcile", {"jobs": [{"id": f"{kind}{i}", "nodes": "n%02d" % (1 + 2 * i + k)} for i in range(16) for k, kind in enumerate(["prompt", "late"])]})
began = time.time(); ended = {}
for at, kind, i in sorted([(6 + i / 4, "prompt", i) for i in range(16)] + [(6.01 + i / 4 + late, "late", i) for i in range(16)]):
    time.sleep(max(began + at - time.time(), 0)); call("/v1/jobs/end", {"id": f"{kind}{i}"}, time.time() - ended.setdefault(i, time.time()))
time.sleep(4); wrong = 0
for i in range(16):
    a, b = call(f"/v1/job?id=prompt{i}"), call(f"/v1/job?id=late{i}"); off = b["energy_j"] / a["energy_j"] - 1
    print(a["ended"][17:], b["ended"][17:], f'{a["energy_j"]} J and {b["energy_j"]} J: {off:+.1%}; gaps {a["gap_s"]} and {b["gap_s"]}')
    wrong += abs(off) > 0.02 and not b["gap_s"]
sys.exit(wrong > 0)
PY

#!/bin/bash
# No fault. For a moment after nodes change enclave, `status` (and so the page and the metrics) counts them in neither: the old
# enclave has ended, and the new one's manager has not reported them. Settings and draw are then far under the machine's floors.
# Right: a total may be 0.4 s old, but is never under the floors of nodes that answer. CONTROL=1 moves nothing.
NODES='n[001-256]' CAP=320kW; source "$(dirname "$0")/../lib/lib.sh"
up --enclave-size 128
python3 - "$NET.$(leader)" <<'PY'
import http.client, json, os, ssl, sys, time
cluster = os.environ["WATTLEASE_CLUSTER"]
tls = ssl.create_default_context(cafile=cluster + "/ca.pem")
tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
root, header = http.client.HTTPSConnection(sys.argv[1], 7400, context=tls), {"Authorization": "Bearer " + open(cluster + "/admin.token").read().strip()}
def call(path, body=None):
    root.request("POST" if body else "GET", "/v1/" + path, body and json.dumps(body), header)
    return json.load(root.getresponse())
low = []
for i in range(80):
    if not os.environ.get("CONTROL"):
        call(*[("enclaves/merge", {"enclaves": ["e002"], "to": "e001"}), ("enclaves/split", {"enclave": "e001", "to": "e002"})][i % 2])
    time.sleep(i % 20 / 2000)
    s = call("status")
    if min(s["setting_w"], s["draw_w"]) < s["floors_w"]:
        low.append({k: s[k] for k in ("setting_w", "draw_w", "floors_w")})
    time.sleep(0.4)
print(len(low), "of 80 answers are under the floors", *low[:1])
sys.exit(bool(low))
PY

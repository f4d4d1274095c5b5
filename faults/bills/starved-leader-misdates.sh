#!/bin/bash
# Promise: J9, J5 (starts, ends and the history are dated by a majority of the roots' clocks; short CPU costs only `reuse`, leaders and leases).
# All roots share one clock, which nobody touches, and are short of CPU. Wrong (8c6eea0): changes and notices are dated up to 0.6 s before they were sent, which spoils bills.
# It is a race, and showed in 1 of 2 runs of 3 minutes, so it runs for up to 5.5. Right: no date is 150 ms before its request. CONTROL=1 leaves the roots their CPU.
NODES='n[001-512]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=1MW; up
if [ -z "${CONTROL:-}" ]; then
	cpu=$((RANDOM % $(nproc))); bg hog taskset -c $cpu sh -c 'while :; do :; done'
	for pid in $PID_root1 $PID_root2 $PID_root3; do taskset -apc $cpu $pid >/dev/null; renice -n 12 -p $(ls /proc/$pid/task) >/dev/null; done
fi
python3 - "$NET" <<'P'
import datetime, http.client, json, os, ssl, sys, time
c = os.environ['WATTLEASE_CLUSTER']; tls = ssl.create_default_context(cafile=c + '/ca.pem'); head = {'Authorization': 'Bearer ' + open(c + '/admin.token').read().strip()}
links = [http.client.HTTPSConnection(f'{sys.argv[1]}.{i}', 7400, context=tls) for i in (1, 2, 3)]
def call(link, path, body=None):
    link.request('POST' if body else 'GET', path, body and json.dumps(body), head); r = link.getresponse(); answer = json.loads(r.read())
    return answer if r.status == 200 else []
from concurrent.futures import ThreadPoolExecutor
sent, began, checked = {}, time.time(), 0
def client(link):
    for _ in range(30):
        t = time.time(); sent[str(t)] = t; call(link, '/v1/floors', {'nodes': 'n001', 'floor_w': 1200, 'reason': str(t)}); time.sleep(0.02)
while time.time() < began + 330:
    list(ThreadPoolExecutor().map(client, links))
    early = [sent.pop(e['reason']) - datetime.datetime.fromisoformat(e['time'].replace('Z', '+00:00')).timestamp() for e in call(links[0], '/v1/history?limit=200') if e.get('reason') in sent]
    checked += len(early)
    if max(early, default=0) > 0.15:
        sys.exit(f'after {time.time() - began:.0f} s and {checked} changes, one is dated {max(early):.3f} s before it was sent')
print(checked, 'changes are dated rightly'); sys.exit(0 if checked else 2)
P

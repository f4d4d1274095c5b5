#!/bin/bash
# A real API server has PODS jobs of one pod on 1,000 nodes, which take 11,000. The only connector is down for 40 s around a month's end, while 300 pods end and 300 start.
# Right (kubernetes.md, bills.md): each job's bill in the new month is within 1% and 2 s for each start and end, or short by at most its gap. So is that in the old, from when the roots first had the job.
# Takes 3 minutes.
# shellcheck source=/dev/null disable=SC2034,SC2154,SC2016,SC2317,SC2015,SC2164
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/manylib.sh"; . "$(dirname "$0")/kubelib.sh"
export MIDNIGHT=$((EPOCHSECONDS + ${LEAD:-150})) AHEAD; AHEAD=$(($(date -u -d "$(date -u +%Y-%m-01) +1 month" +%s) - MIDNIGHT))
root() { local n=$1; shift; bg "root$n" python3 "$HERE/../lib/skew.py" "0,$AHEAD" "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
PER=1000 big 1000 --min 2.6kW; kill -USR1 "$PID_root1" "$PID_root2" "$PID_root3"
play <<'END'
import concurrent.futures, ledger, random
from months import *
def each(work, items):
    with concurrent.futures.ThreadPoolExecutor(12) as pool: return list(pool.map(work, items))
def say(text): print('%+.0f %s' % (time.time() - MIDNIGHT, text))
tenants = ['t%d' % n for n in range(8)]; plane(*tenants); count = int(os.environ.get('PODS', 11000))
def pod(k, n): return Pod(tenants[k % 8], 'j%d' % k, 'n%05d' % n, 1 + k % 3).start()
pods = each(lambda k: pod(k, 1 + k % 1000), range(count)); say('the pods run')
lead = connector(); first = {r['id']: moment(r['started']) for r in wl('job', 'list', '--since', '2000-01-01', '--until', '2100-01-01', '--limit', '20000', '--json')['runs']}; say('%d jobs' % len(first))
for p in pods: p.billed = first[p.id]
if time.time() > MIDNIGHT - 27: raise Unfit('the month is nearly over')
until(MIDNIGHT - 20)
if not CONTROL: kill(lead)
for k, old in enumerate(random.sample(pods, 300)):
    until(MIDNIGHT - 19 + k / 8); old.end(); pods.append(pod(count + k, int(old.node[1:]))); pods[-1].billed = pods[-1].began
until(MIDNIGHT + 20)
if not CONTROL: connector()
say('the connector is back'); time.sleep(20); watched = {'n%05d' % n for n in range(1, 1001, 5)}
each(lambda p: p.ended or p.end(), [p for p in pods if p.node in watched]); say('a fifth have ended')
stints = [ledger.Stint(p.id, p.node, p.gpus, p.billed, p.ended) for p in pods if p.node in watched]; slack = ledger.within_seconds(stints, MIDNIGHT, 2)
for _ in range(3):
    time.sleep(12); found = wl('job', 'list', '--since', '2000-01-01', '--until', '2100-01-01', '--limit', '20000', '--nodes', ','.join(watched), '--json')['runs']
    wrong = ledger.judge(stints, found, MIDNIGHT, skew[0], slack)
print(*[l[:260] for l in said('connector').splitlines() if 'WARN' in l or 'ERROR' in l][-8:], sep='\n'); sys.exit(bool(wrong))
END

#!/bin/bash
# A real API server. On 64 nodes, pods of many tenants complete, crash in loops, are evicted and are deleted, alone or beside others, as SEED draws. A month ends meanwhile.
# FAULTS lists what is down, from and until which second after midnight: connector, paused, server, roots, leader, agents or restore, as in "connector:-20:20 roots:25:30".
# Right (kubernetes.md, bills.md): each job's bill in each month is within 1% and ERROR seconds for each start and end, or short by at most its gap.
# shellcheck source=/dev/null disable=SC2034,SC2154,SC2016,SC2317,SC2015,SC2164
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/kubelib.sh"
export MIDNIGHT=$((EPOCHSECONDS + ${LEAD:-85})) AHEAD THIS NEXT
THIS=$(date -u +%Y-%m); NEXT=$(date -u -d "$THIS-01 +1 month" +%Y-%m); AHEAD=$(($(date -u -d "$NEXT-01" +%s) - MIDNIGHT - ${LATER:-0}))
skewed=(python3 "$KUBELIB/../lib/skew.py" "$AHEAD" "$WL")
root() { local n=$1; shift; bg "root$n" "${skewed[@]}" root --id "$n" --data "$D/data-$n" "$@"; }
wl() { "${skewed[@]}" "$@"; }
kill_root() { local v=PID_root$1; kill -KILL "$(pgrep -P "${!v}")"; wait "${!v}"; } 2>/dev/null
up --min 2.6kW
play <<'END' &
import random, ledger
from months import *
seed, knob = int(os.environ.get('SEED', 1)), lambda name, default: type(default)(os.environ.get(name, default))
faults = [(f.split(':')[0], *(MIDNIGHT + float(t) for t in f.split(':')[1:])) for f in knob('FAULTS', 'connector:-20:20').split() if not CONTROL]
tenants = ['t%d' % n for n in range(8)]; api = plane(*tenants); lead = connector(); time.sleep(2); open(D + '/ready', 'w').close()
if time.time() > MIDNIGHT - 35: raise Unfit('the month is nearly over')
over, pods, failed = max([MIDNIGHT + 20] + [f[2] + 20 for f in faults]), [], []
def again(step):
    for _ in range(400):
        try: return step()
        except (OSError, http.client.HTTPException, Unfit) as error: last = error; time.sleep(0.5)
    raise last
def served():
    while any(what == 'server' and a - 2 < time.time() < b + 1 for what, a, b in faults) or api.poll() is not None or not up[0]: time.sleep(0.2)
up = [True]
def life(r, node, job, tenant):
    how = r.choice(knob('KINDS', 'complete complete loop loop evict lost graceful force').split()); served()
    p = again(lambda: Pod(tenant, job, node, r.choice((1, 1, 2, 4)), restartPolicy='OnFailure' if how == 'loop' else 'Never')); p.how = how
    time.sleep(r.uniform(0, 2)); p.began = last = time.time(); pods.append(p)
    def report(phase, state, status={}, **more): again(lambda: p.report(phase, {'running': None, 'waiting': None, 'terminated': None, **state}, status, **more))
    def done(code, since): return {'terminated': {'exitCode': code, 'startedAt': stamp(since), 'finishedAt': stamp(time.time())}}
    report('Running', {'running': {'startedAt': stamp(p.began)}}); end = min(p.began + r.choice((3, 10, 30, 60, 200)) * r.uniform(0.5, 1.5), over + r.uniform(0, 3))
    crash, count = None, 0
    while how == 'loop' and time.time() + 2 < end:
        time.sleep(2); crash = done(1, last); report('Running', {'waiting': {'reason': 'CrashLoopBackOff'}}, lastState=crash, restartCount=count)
        until(min(end, time.time() + 5 * 2 ** count))
        if time.time() + 2 < end: count += 1; last = time.time(); report('Running', {'running': {'startedAt': stamp(last)}}, lastState=crash, restartCount=count)
    until(end)
    if how in ('loop', 'graceful', 'force'):
        served(); again(lambda: p.delete(0 if how == 'force' else 30))
        if how == 'graceful': time.sleep(r.uniform(0, 8))
    p.ended = time.time()
    conditions = {'reason': 'Evicted', 'conditions': [{'type': 'DisruptionTarget', 'status': 'True', 'lastTransitionTime': stamp(p.ended)}]}
    if how == 'complete': report('Succeeded', done(0, last))
    if how == 'evict': report('Failed', done(137, last), conditions)
    if how == 'lost': unknown = {'terminated': {'exitCode': 137, 'reason': 'ContainerStatusUnknown'}}; report('Failed', unknown, conditions, lastState=unknown, restartCount=1)
    if how in ('loop', 'graceful'): report('Failed', crash or done(143, last), restartCount=count); again(p.delete)
def slot(n, k):
    r, count = random.Random(f'{seed} {n} {k}'), 0; time.sleep(r.uniform(0, 8))
    try:
        while time.time() < over - 3:
            group, count = n // knob('GROUP', 4), count + 1
            if n > knob('NARROW', 32) and r.random() < 0.5: life(r, 'n%02d' % n, 'wide%d' % group, tenants[group % 8])
            else: life(r, 'n%02d' % n, 'j%d-%d-%d' % (n, k, count if r.random() < 0.6 else 0), tenants[(n + k) % 8])
            until(min(over, time.time() + r.choice((0, 3, 15))))
    except Exception as error: failed.append(error)
def fault(what, a, b):
    global api, lead
    until(a)
    if what == 'connector': kill(lead); until(b); lead = connector(awaited=None)
    if what == 'paused': lead.send_signal(signal.SIGSTOP); until(b); lead.send_signal(signal.SIGCONT)
    if what == 'server': up[0] = False; kill(api); until(b); api = server(); up[0] = True
threads = [threading.Thread(target=slot, args=(n, k)) for n in range(1, 65) for k in range(1 + n % 3)] + [threading.Thread(target=fault, args=f) for f in faults]
for t in threads: t.start()
for t in threads: t.join()
if failed: raise failed[0]
if lead.poll() is not None: print('the connector has ended'); lead = connector()
within(45, lambda: not running()); time.sleep(knob('PATIENCE', 15))
stints, midnight = [ledger.Stint(p.id, p.node, p.gpus, p.began, p.ended) for p in pods], MIDNIGHT + knob('LATER', 0)
found = wl('job', 'list', '--since', '2000-01-01', '--until', '2100-01-01', '--limit', '20000', '--json')['runs']
if any(f[0] == 'server' for f in faults) and faults[0][0] == 'connector': # known: a pod that starts and is deleted while nothing can replay it
    unseen = {p.node for p in pods if p.how in ('loop', 'graceful', 'force') and p.began > faults[0][1] - 2 and p.ended < faults[0][2]}
    excused = {p.id for p in pods if p.node in unseen}
else: excused = set()
slack = ledger.within_seconds(stints, midnight, knob('ERROR', 2.0))
wrong = ledger.judge(stints, found, midnight, skew[0], lambda job: 1e12 if job in excused else slack(job), shown=8)
for job, _ in wrong[:8]:
    print(job, 'and its neighbours:', *('%s %s x%d %s %.1f..%.1f;' % (p.id, p.node, p.gpus, p.how, p.began - midnight, p.ended - midnight) for p in pods if p.node in {q.node for q in pods if q.id == job}))
for month, since, before in (os.environ['THIS'], 0, midnight), (os.environ['NEXT'], midnight, 1e18):
    got = billed(month); print(month, 'tenants, paid over owed:', {t: round(got.get(t, 0) / j, 3) for t, j in owed(pods, since=since, before=before).items() if j})
print(*[l[:260] for l in said('connector').splitlines() if 'WARN' in l or 'ERROR' in l][-6:], sep='\n')
if os.environ.get('DUMP'): json.dump(dict(runs=found, stints=stints, midnight=midnight, ahead=skew[0], how=[p.how for p in pods]), open(os.environ['DUMP'], 'w'))
sys.exit(bool(wrong))
END
scenario=$!
at() { while ((EPOCHSECONDS < MIDNIGHT + $1)); do sleep 0.05; done; }
[ "$CONTROL" ] || for fault in ${FAULTS:-}; do
	IFS=: read -r what from until <<<"$fault"
	case $what in
	roots) at "$from"; for n in 1 2 3; do kill_root $n; done; at "$until"; for n in 1 2 3; do root $n; done;;
	leader) n=$(leader); at "$from"; kill_root "$n"; at "$until"; root "$n";;
	agents) at "$from"; crash agent; at "$until"; agent "$NODES";;
	restore) at "$from"; wl backup "$D/b" >/dev/null || unfit "no backup"; at "$until"; restoring=(); for n in 1 2 3; do kill_root $n; done
		for n in 1 2 3; do find "$D/data-$n" -mindepth 1 ! -name jobs.db -delete; wl restore --live "$D/b" --id $n --data "$D/data-$n" --cap 200kW --exit &>/dev/null & restoring+=($!); done
		wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; confirm;;
	esac
done
wait "$scenario"

#!/bin/bash
# A real Slurm with 12 nodes of 8 CPUs, whose epilogs are often slow. Jobs that share nodes complete, fail and are requeued, are cancelled, suspended or shrunk, as SEED draws. A month ends meanwhile.
# FAULTS lists what is down, from and until which second after midnight: connector (hook and timer), roots, dbd, ctld or restore, as in "connector:-20:20 dbd:25:30".
# Right (slurm.md, bills.md): each job's bill in each month is within 1% and ERROR seconds for each start and end, or short by at most its gap.
# shellcheck source=/dev/null disable=SC2034,SC2154,SC2016,SC2317,SC2015,SC2164
NODES='n[01-12]'; for lib in lib slurmlib dbdlib; do . "$(dirname "$0")/../lib/$lib.sh"; done
export MIDNIGHT=$((EPOCHSECONDS + ${LEAD:-100})) AHEAD; AHEAD=$(($(date -u -d "$(date -u +%Y-%m-01) +1 month" +%s) - MIDNIGHT - ${LATER:-0}))
skewed=(python3 "$(dirname "$0")/../lib/skew.py" "$AHEAD" "$WL")
root() { local n=$1; shift; bg "root$n" "${skewed[@]}" root --id "$n" --data "$D/data-$n" "$@"; }
kill_root() { local v=PID_root$1; kill -KILL "$(pgrep -P "${!v}")"; wait "${!v}"; } 2>/dev/null
up --min 2.6kW
printf '#!/bin/sh\n[ $((SLURM_JOB_ID %% 4)) != 0 ] || sleep 12\n' >"$D/epilog"; chmod +x "$D/epilog"
more=(); for n in 05 06 07 08 09 10 11 12; do more+=("NodeName=n$n NodeHostname=localhost NodeAddr=127.0.0.1 Port=170$n CPUs=8"); done
mkdir -p "$D/state"; NODE_HAS=CPUs=8 accounted SelectType=select/cons_tres SelectTypeParameters=CR_CPU SlurmdParameters=config_overrides "Epilog=$D/epilog" AuthInfo="socket=$D/munge.sock,cred_expire=5" "${more[@]}"
for n in 05 06 07 08 09 10 11 12; do bg "slurmd$n" slurmd -D -N n$n; done
sed -i "2i [ ! -e $D/down ] || exit 0" "$D/hook"; accounts a0 a1 a2 a3; reconcile || unfit "no reconciliation"
timer() { while sleep "${EVERY:-30}"; do [ -e "$D/down" ] || { echo "at $((EPOCHSECONDS - MIDNIGHT))"; reconcile; }; done; }; bg timer timer
D=$D WL=$WL PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$0")/../bills python3 -u - <<'END' &
import json, ledger, os, random, subprocess, sys, threading, time
D, WL, knob = os.environ['D'], os.environ['WL'], lambda name, default: type(default)(os.environ.get(name, default))
midnight, faults = knob('MIDNIGHT', 0), [f.split(':') for f in knob('FAULTS', '').split()]
if time.time() > midnight - 35: print('could not set up: the month is nearly over'); sys.exit(2)
over, stints, story = midnight + 20 + max([0] + [int(f[2]) for f in faults]), [], {}
def sh(*args): return subprocess.run(args, capture_output=True, text=True)
def calm():
    while any(what == 'ctld' and int(a) - 3 < time.time() - midnight < int(b) + 4 for what, a, b in faults): time.sleep(0.2)
def life(r, nodes, cpus):
    how = r.choice(knob('KINDS', 'complete complete cancel requeue loop suspend suspend-cancel suspend-requeue shrink').split()); calm()
    script = 'f=%s/job-$SLURM_JOB_ID; rm -f $f.go; date +%%s.%%N >>$f; until [ -e $f.go ]; do sleep 0.3; done; exit $(cat $f.go)' % D
    id = sh('sbatch', '--parsable', '-o', '/dev/null', '-A', 'a%d' % r.randrange(4), '-w', ','.join(nodes), '-N', str(len(nodes)), '--ntasks-per-node', str(cpus), '--wrap', script).stdout.strip()
    if not id: return time.sleep(1)
    f, story[id] = '%s/job-%s' % (D, id), how
    def started(count):
        while time.time() < over + 3:
            lines = open(f).read().split() if os.path.exists(f) else []
            if len(lines) > count: return float(lines[count])
            time.sleep(0.2)
        sh('scancel', id); time.sleep(1); lines = open(f).read().split() if os.path.exists(f) else []
        if len(lines) > count: ran(float(lines[count]), time.time() - 1)
    def wait(): time.sleep(max(1.5, min(r.choice((4, 10, 25, 50)) * r.uniform(0.5, 1.5), over - time.time())))
    def ran(began, ended=None): stints.extend(ledger.Stint(id, n, cpus, began, ended or time.time()) for n in nodes)
    def do(*args):
        calm(); asked = time.time(); done = sh(*args)
        if done.returncode: print('the set-up failed:', args, done.stderr)
        return (asked + time.time()) / 2
    def leave(): open(f + '.go', 'w').write('0'); return time.time() + 0.15
    if not (began := started(0)): return
    wait()
    if how == 'cancel': return ran(began, do('scancel', id))
    if how == 'shrink' and len(nodes) > 1: at = do('scontrol', 'update', 'JobId=' + id, 'NodeList=' + nodes[0]); ran(began, at); nodes, began = nodes[:1], at; wait()
    if how.startswith('suspend'):
        ran(began, do('scontrol', 'suspend', id)); wait()
        if how == 'suspend-cancel': return do('scancel', id)
        if how == 'suspend': began = do('scontrol', 'resume', id); wait()
    for count in range({'requeue': 1, 'suspend-requeue': 1, 'loop': 4}.get(how, 0)):
        at = do('scontrol', 'requeue', id)
        if how != 'suspend-requeue': ran(began, at)
        if not (began := started(count + 1)): return
        time.sleep(3) if how == 'loop' else wait()
    calm(); ran(began, leave())
def slot(n, k):
    r = random.Random('%d %d %d' % (knob('SEED', 1), n, k)); time.sleep(r.uniform(0, 6))
    while time.time() < over - 5: life(r, ['n%02d' % m for m in range(n, n + (2 if n in (7, 9, 11) and r.random() < 0.7 else 1))], r.choice((1, 2)))
threads = [threading.Thread(target=slot, args=(n, k)) for n in range(1, 13) for k in range(1 + n % 2)]
for t in threads: t.start()
for t in threads: t.join()
for _ in range(3): time.sleep(8); print(sh(WL, 'slurm', 'reconcile', '--token-file', D + '/c/slurm.token').stdout.strip())
time.sleep(5); found = json.loads(sh(WL, 'job', 'list', '--since', '2000-01-01', '--until', '2100-01-01', '--limit', '20000', '--json').stdout)['runs']; cut = midnight + knob('LATER', 0)
wrong = ledger.judge(stints, found, cut, knob('AHEAD', 0), ledger.within_seconds(stints, cut, knob('ERROR', 2.0)), shown=8)
for job in sorted({job for job, _ in wrong[:8]}):
    print(job, story.get(job), 'and its neighbours:', *('%s %s x%d %s %.1f..%.1f;' % (s.job, s.node, s.gpus, story[s.job], s.began - cut, s.ended - cut) for s in stints if s.node in {t.node for t in stints if t.job == job}))
    print('midnight is', time.strftime('%T', time.gmtime(cut)), sh('sacct', '-XDnP', '-j', job, '-o', 'JobID,Start,End,Suspended,State,NodeList').stdout)
if os.environ.get('DUMP'): json.dump(dict(runs=found, stints=stints, midnight=cut, ahead=knob('AHEAD', 0), how=story), open(os.environ['DUMP'], 'w'))
sys.exit(bool(wrong))
END
scenario=$!
first_job() { echo "at $((EPOCHSECONDS - MIDNIGHT)):"; wl job list --since 2000-01-01 --until 2100-01-01 --json | jq -c '.runs[] | select(.id == "1") | {started, ended, measured_s, gap_s}'; }
at() { while ((EPOCHSECONDS < MIDNIGHT + $1)); do sleep 0.1; done; }
[ "$CONTROL" ] || for fault in ${FAULTS:-}; do
	IFS=: read -r what from until <<<"$fault"; at "$from"
	case $what in
	connector) touch "$D/down"; (at "$until"; rm "$D/down") & ;;
	roots) for n in 1 2 3; do kill_root $n; done; at "$until"; for n in 1 2 3; do root $n; done;;
	dbd) stop slurmdbd; at "$until"; bg slurmdbd slurmdbd -D;;
	ctld) stop slurmctld; at "$until"; bg slurmctld slurmctld -D;;
	restore) first_job; wl backup "$D/b" >/dev/null || unfit "no backup"; at "$until"; first_job; restoring=(); for n in 1 2 3; do kill_root $n; done
		for n in 1 2 3; do find "$D/data-$n" -mindepth 1 ! -name jobs.db -delete; "${skewed[@]}" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 200kW --exit &>/dev/null & restoring+=($!); done
		wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; confirm;;
	esac
done
wait "$scenario"; verdict=$?; tail -n 20 "$D/timer.log"; exit $verdict

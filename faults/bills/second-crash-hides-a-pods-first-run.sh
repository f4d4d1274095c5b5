#!/bin/bash
# The only connector is down for 45 s. Meanwhile a pod with 7 GPUs starts beside another tenant's with 1. It runs for 40 s, crashes, is restarted at once, and crashes again.
# The connector comes back while it waits in CrashLoopBackOff. Its restartCount is then 1, and its lastState has the second run.
# Right (docs/kubernetes.md): "A pod counts from its first container's start", and after an outage "bills are corrected to within 2 s for each start and end". A gap for both would do.
# Wrong: the connector takes the first start to be forgotten only from a restartCount of 2. It dates the pod from its restart, so the neighbour pays for those 40 s, with no gap.
# CONTROL=1 leaves the restarted container running.
# shellcheck source=/dev/null disable=SC2034
NODES='n[01-04]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/kubelib.sh"
up; play <<'END'
plane('large', 'small'); first = connector(); small = Pod('small', 'serve', 'n01', 1).start()
need(20, running, 'the job runs'); time.sleep(7); kill(first); time.sleep(1)
large = Pod('large', 'train', 'n01', 7, restartPolicy='OnFailure').start(); time.sleep(40)
def crash(since): return {'terminated': {'exitCode': 1, 'reason': 'Error', 'startedAt': stamp(since), 'finishedAt': stamp(time.time())}}
again = time.time(); large.report('Running', {'running': {'startedAt': stamp(again)}}, lastState=crash(large.began), restartCount=1); time.sleep(2)
if not CONTROL: large.report('Running', {'running': None, 'waiting': {'reason': 'CrashLoopBackOff'}}, lastState=crash(again), restartCount=1)
time.sleep(2); connector(); time.sleep(8)
large.delete(); large.ended = time.time(); small.end(); need(20, lambda: not running(), 'both jobs end')
want, slack = owed((large, small)), 4 * 2500
def right():
    rows = usage()
    return all(name in rows and joules + slack >= rows[name]['energy_j'] >= joules - slack - 2500 * rows[name]['gap_node_s'] for name, joules in want.items())
verdict = within(15, right, 1)
print('they owe', {name: round(joules) for name, joules in want.items()}); show(); sys.exit(0 if verdict else 1)
END

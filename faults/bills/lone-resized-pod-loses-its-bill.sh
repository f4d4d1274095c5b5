#!/bin/bash
# A pod has n01 to itself. The only connector is down for 35 s, and 30 s into that the pod's CPU request is resized in place. No pod is deleted.
# Right: a job alone on a node pays for all of it, whatever its share, and "bills are then corrected to within 2 s" (kubernetes.md).
# Wrong: the next connector calls the time before the resize unsure, and the roots throw away what they had measured. The 30 s are a gap for good.
# CONTROL=1 leaves out the resize.
# shellcheck source=/dev/null
here=$(dirname "$0")/..; export NODES='n[01-04]'; . "$here/lib/lib.sh"; . "$here/bills/kubelib.sh"
up; play <<'END'
plane('alone'); first = connector(); pod = Pod('alone', 'serve', 'n01', 8).start()
pod.report('Running', {'running': {'startedAt': stamp(pod.began)}}, resources={'requests': {'cpu': '1'}})
need(20, lambda: len(running()) == 1, 'the job runs'); time.sleep(12); kill(first); time.sleep(30)
whole = call('GET', pod.path); whole['spec']['containers'][0]['resources']['requests']['cpu'] = '2'
if not CONTROL: call('PUT', pod.path + '/resize', whole)
time.sleep(5); connector(); time.sleep(8); pod.end(); need(20, lambda: not running(), 'the job ends')
want = 2500 * (pod.ended - pod.began); time.sleep(6)
verdict = within(10, lambda: abs(usage()['alone']['energy_j'] - want) <= 4 * 2500, 1)
print(f'it owes {want:.0f} J'); show(); sys.exit(0 if verdict else 1)
END

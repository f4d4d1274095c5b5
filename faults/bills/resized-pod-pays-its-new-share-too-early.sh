#!/bin/bash
# Two tenants' pods have a CPU each of n01. The only connector is down for 45 s, and 40 s into that one pod is resized in place, to 7 CPUs. No pod is deleted.
# Right: "The division changes at the moment that a job ... changes its share" (docs/past.md), and "a job never pays for a guess". The API server can still replay
# that change. A gap for both jobs would do.
# Wrong: the next connector takes each pod to have had its present requests since its start, and dates them so from the outage's beginning.
# The resized pod pays seven eighths of the time in which it had half, with no gap.
# CONTROL=1 keeps the connector running.
NODES='n[01-04]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/kubelib.sh"
up; play <<'END'
plane('resized', 'neighbour'); first = connector()
pods = resized, neighbour = Pod('resized', 'serve', 'n01').start(), Pod('neighbour', 'serve', 'n01').start()
resized.report('Running', {'running': {'startedAt': stamp(resized.began)}}, resources={'requests': {'cpu': '1'}})  # as a kubelet that can resize does
need(20, lambda: len(running()) == 2, 'both jobs run'); time.sleep(7)
if not CONTROL: kill(first)
time.sleep(40); changed, whole = time.time(), call('GET', resized.path)
whole['spec']['containers'][0]['resources']['requests']['cpu'] = '7'; call('PUT', resized.path + '/resize', whole); time.sleep(5)
if not CONTROL: connector()
time.sleep(8); [p.end() for p in pods]; need(20, lambda: not running(), 'both jobs end')
want = 2500 * ((changed - resized.began) / 2 + (resized.ended - changed) * 7 / 8); time.sleep(6)
verdict = within(15, lambda: usage()['resized']['energy_j'] <= want + 4 * 2500, 1)
print(f'the resized pod owes {want:.0f} J'); show(); sys.exit(0 if verdict else 1)
END

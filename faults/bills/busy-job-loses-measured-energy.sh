#!/bin/bash
# No process fails. A Job's pods come and go about nine times a second. It had n01 for its first 2 s, and never since. After 50 s another tenant's short pod ends there,
# and its kubelet reports that 10 s late, as one may that has first to unmount volumes.
# Right: "Late messages ... lose no energy" (docs/past.md). The Job did not even have that node then, and its sensors and agents were always well.
# Wrong: past 64 changes of its nodes, a run's oldest stays are folded into one that has all their nodes, and whose time is never asked for again.
# The late date meets that stay, so the Job's sums are dropped to be counted again, and all of its folded time in them becomes a gap for good.
# CONTROL=1 has the kubelet report at once.
NODES='n[01-04]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/kubelib.sh"
up; play <<'END'
plane('sweep', 'guest'); connector()
pods = [Pod('sweep', 'search', node, 7).start() for node in ('n01', 'n02')]
need(20, running, 'the Job runs'); time.sleep(2); pods[0].end()
def churn(seconds):
    end = time.time() + seconds
    while time.time() < end:
        time.sleep(0.11); pods.append(Pod('sweep', 'search', 'n03', 7).start()); time.sleep(0.11); pods[-1].end()
churn(45); guest = Pod('guest', 'test', 'n01', 1).start(); churn(5); ended = time.time()
churn(0 if CONTROL else 10); guest.end(ended); churn(17 if CONTROL else 7); pods[1].end()
need(20, lambda: not running(), 'both jobs end')
want = owed(pods)['sweep']; time.sleep(6)
verdict = within(10, lambda: usage()['sweep']['gap_node_s'] < 2 and abs(usage()['sweep']['energy_j'] / want - 1) < 0.05, 1)
print(f'the Job owes {want:.0f} J'); show(); sys.exit(0 if verdict else 1)
END

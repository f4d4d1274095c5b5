#!/bin/bash
# A Job has pods on n01 to n06 for its first 2 s, and then never again. Six tenants then have one of those nodes each, while the Job's pods come and go elsewhere.
# A minute later the only connector is down for 100 s, and meanwhile a guest's pod runs on each tenant's node for 5 s. No pod is deleted.
# Right: "A job alone on a node pays for all of it" (docs/past.md), and bills are "corrected to within 2 s for each start and end" (docs/kubernetes.md).
# Wrong: past 64 changes of its nodes, a run's oldest stays are folded into one that has all their nodes for all their time. The guest's dates have the tenants
# counted again, from well before the outage. The busy Job now seems to have shared their nodes, so they pay an eighth, with no gap, and nobody pays the rest.
# CONTROL=1 has the Job change its nodes only 40 times.
NODES='n[01-08]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/kubelib.sh"
up; play <<'END'
nodes = [f'n0{i}' for i in range(1, 7)]; plane('sweep', 'guest', *nodes); first = connector()
head, visits = Pod('sweep', 'search', 'n07', 7).start(), [Pod('sweep', 'search', node, 7).start() for node in nodes]
need(20, running, 'the Job runs'); time.sleep(2); [p.end() for p in visits]
step, began, tenants = 1.5 if CONTROL else 0.12, time.time(), []
while time.time() < began + 60:
    time.sleep(step); p = Pod('sweep', 'search', 'n08', 7).start(); time.sleep(step); p.end()
    if len(tenants) < 6 and time.time() > began + 7 * len(tenants): tenants.append(Pod(nodes[len(tenants)], 'serve', nodes[len(tenants)], 1).start())
time.sleep(1); kill(first); time.sleep(1)
guests = [Pod('guest', 'test', node, 1).start() for node in nodes]; time.sleep(5); [p.end() for p in guests]; time.sleep(94)
connector(); time.sleep(8); [p.end() for p in tenants + [head]]
need(20, lambda: not running(), 'all jobs end')
want = owed(tenants + guests)
verdict = within(15, lambda: all(name in usage() and abs(usage()[name]['energy_j'] - want[name]) < 4 * 2500 for name in nodes), 1)
print('they owe', {name: round(want[name]) for name in nodes}); show(); sys.exit(0 if verdict else 1)
END

#!/bin/bash
# Takes 11 minutes. Two tenants' Jobs have a GPU each of n01. After 100 s the only connector dies, and one Job gets a second pod there, with 6 GPUs.
# No pod is deleted. The connector is back after 8.5 minutes, when the Jobs are just over ten minutes old.
# Right: "Bills are then corrected to within 2 s for each start and end, for up to an hour back, or ten minutes on a shared node" (docs/kubernetes.md).
# Wrong: the roots change no share in a slice of a bill that began over ten minutes ago, however late that slice ends, and old slices span minutes.
# So the neighbour pays half of the node for minutes in which it had an eighth, with no gap.
# CONTROL=1 has the connector back after 7 minutes, before the Jobs are ten minutes old.
NODES='n[01-04]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/kubelib.sh"
up; play <<'END'
plane('growing', 'neighbour'); first = connector()
pods = [Pod('neighbour', 'serve', 'n01', 1).start(), Pod('growing', 'train', 'n01', 1).start()]; began = time.time()
need(20, lambda: len(running()) == 2, 'both jobs run'); until(began + 100); kill(first); time.sleep(2)
pods.append(Pod('growing', 'train', 'n01', 6).start())
until(began + (520 if CONTROL else 610)); connector(); time.sleep(10)
for p in pods: p.end()
need(20, lambda: not running(), 'both jobs end')
want = owed(pods)
verdict = within(25, lambda: all(name in usage() and abs(usage()[name]['energy_j'] - joules) < 4 * 2500 for name, joules in want.items()), 1)
print('they owe', {name: round(joules) for name, joules in want.items()}); show(); sys.exit(0 if verdict else 1)
END

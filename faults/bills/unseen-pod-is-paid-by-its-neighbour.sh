#!/bin/bash
# The only connector is down. A pod with 7 GPUs runs for 20 s beside another tenant's with 1, and is deleted. The API server then restarts, so it can replay none of that.
# The kubelet has made its usual Event. Right: each tenant's bill is true, or has a gap that covers the difference. Wrong: the neighbour pays for the whole node, with no gap.
# CONTROL=1 leaves the restart out.
# shellcheck source=/dev/null disable=SC2034
NODES='n[01-04]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/kubelib.sh"
up; play <<'END'
api = plane('large', 'small', 'apart'); first = connector(); small, apart = Pod('small', 'serve', 'n01', 1).start(), Pod('apart', 'serve', 'n02', 1).start()
need(20, lambda: len(running()) == 2, 'the jobs run'); time.sleep(12); kill(first); time.sleep(2)
large = Pod('large', 'train', 'n01', 7).start()
about = {'kind': 'Pod', 'apiVersion': 'v1', 'namespace': 'large', 'name': large.name, 'uid': call('GET', large.path)['metadata']['uid'], 'fieldPath': 'spec.containers{main}'}
call('POST', '/api/v1/namespaces/large/events', {'metadata': {'name': large.name + '.1'}, 'involvedObject': about, 'reason': 'Started', 'type': 'Normal', 'count': 1,
    'source': {'component': 'kubelet', 'host': 'n01'}, 'firstTimestamp': stamp(large.began), 'lastTimestamp': stamp(large.began)})
time.sleep(20); large.end().delete()
if not CONTROL: kill(api); server()
connector(); time.sleep(8); small.end(); apart.end(); need(20, lambda: not running(), 'the jobs end')
want, slack = owed((large, small, apart)), 4 * 2500
def right():
    rows = usage()
    covered = lambda name: name in rows and want[name] + slack >= rows[name]['energy_j'] >= want[name] - slack - 2500 * rows[name]['gap_node_s']
    return all(map(covered, want)) and rows['apart']['gap_node_s'] < 1
verdict = within(15, right, 1)
print('they owe', {name: round(joules) for name, joules in want.items()}); show(); sys.exit(0 if verdict else 1)
END

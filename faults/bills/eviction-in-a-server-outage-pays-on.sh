#!/bin/bash
# The API server is down for 40 s. Two tenants' pods share a node, with 6 and 2 GPUs. 3 s into the outage the kubelet evicts the larger, as in evicted-pod-is-not-billed.
# The kubelet reports that 5 s after the server is back, at its next try. The pod's conditions say when it was stopped.
# Right: "The roots, the API server or both connectors are down: Bills are then corrected to within 2 s for each start and end" (docs/kubernetes.md). A gap for both jobs would do.
# Wrong: the connector takes the stale status for a sighting, so the evicted pod pays until the report, and its neighbour pays too little. Neither has a gap.
# CONTROL=1 has the pod complete at that moment, with the same late report. HOW=deadline has a pod with restartPolicy OnFailure pass its activeDeadlineSeconds.
NODES='n[01-04]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/kubelib.sh"
up; play <<'END'
api = plane('large', 'small'); connector(); deadline = os.environ.get('HOW') == 'deadline'
pods = large, small = Pod('large', 'train', 'n01', 6, restartPolicy='OnFailure' if deadline else 'Never').start(), Pod('small', 'serve', 'n01', 2).start()
need(20, lambda: len(running()) == 2, 'both jobs run'); time.sleep(7); kill(api); time.sleep(3)
large.ended = time.time(); time.sleep(37); server(); time.sleep(5)
def conditions(*kinds): return [{'type': kind, 'status': str(kind == 'DisruptionTarget'), 'lastTransitionTime': stamp(large.ended + late)} for kind, late in kinds]
unknown = {'running': None, 'terminated': {'exitCode': 137, 'reason': 'ContainerStatusUnknown'}}
killed = {'running': None, 'terminated': {'exitCode': 143, 'reason': 'Error', 'startedAt': stamp(large.began), 'finishedAt': stamp(large.ended)}}
if CONTROL: large.end(large.ended)
elif deadline: large.report('Failed', killed, {'reason': 'DeadlineExceeded', 'conditions': conditions(('Ready', 0), ('PodReadyToStartContainers', 1))})
else: large.report('Failed', unknown, {'reason': 'Evicted', 'conditions': conditions(('DisruptionTarget', 0), ('Ready', 0), ('ContainersReady', 0))}, lastState=unknown, restartCount=1)
time.sleep(12); small.end(); need(20, lambda: not running(), 'both jobs end')
want, slack = owed(pods), 4 * 2500
def right():
    rows = usage()
    return all(name in rows and joules + slack >= rows[name]['energy_j'] >= joules - slack - 2500 * rows[name]['gap_node_s'] for name, joules in want.items())
verdict = within(15, right, 1)
print('they owe', {name: round(joules) for name, joules in want.items()}); show(); sys.exit(0 if verdict else 1)
END

#!/bin/bash
# The only connector is down, and the API server restarts. Meanwhile a static pod with no GPU starts on n01, which one tenant has to itself. Its mirror pod is listed, and runs on.
# As always for a static pod, the kubelet's Event has the hash of its file for a UID, and not the mirror's. On n02 a DaemonSet's pod starts, and is replaced a second later.
# Right (docs/kubernetes.md): "Static pods and those of DaemonSets count only if they have GPUs", so both tenants are billed in full.
# Wrong: each Event passes for a pod that came and went. The tenants lose the rest of the outage to a gap, and kube-system gets jobs.
# CONTROL=1 leaves the Events out.
# shellcheck source=/dev/null disable=SC2034
NODES='n[01-04]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/kubelib.sh"
up; play <<'END'
def event(p, uid):
    about = {'kind': 'Pod', 'apiVersion': 'v1', 'namespace': p.namespace, 'name': p.name, 'uid': uid, 'fieldPath': 'spec.containers{main}'}
    CONTROL or call('POST', f'/api/v1/namespaces/{p.namespace}/events', {'metadata': {'name': p.name + '.1'}, 'involvedObject': about, 'reason': 'Started', 'type': 'Normal', 'count': 1,
        'source': {'component': 'kubelet', 'host': p.node}, 'firstTimestamp': stamp(p.began), 'lastTimestamp': stamp(p.began)})
api = plane('one', 'two'); first = connector(); pods = Pod('one', 'train', 'n01', 8).start(), Pod('two', 'train', 'n02', 8).start()
need(20, lambda: len(running()) == 2, 'the jobs run'); time.sleep(12); kill(first); time.sleep(2)
digest = '5d41402abc4b2a76b9719d911017c592'
node, daemons = {'apiVersion': 'v1', 'kind': 'Node', 'name': 'n01', 'uid': '1', 'controller': True}, {'apiVersion': 'apps/v1', 'kind': 'DaemonSet', 'name': 'logs', 'uid': '2', 'controller': True}
event(Pod('kube-system', 'haproxy-n01', 'n01', labels={}, owner=node, annotations={'kubernetes.io/config.mirror': digest, 'kubernetes.io/config.hash': digest, 'kubernetes.io/config.source': 'file'}).start(), digest)
old = Pod('kube-system', 'logs', 'n02', labels={}, owner=daemons).start(); event(old, call('GET', old.path)['metadata']['uid']); time.sleep(1); old.delete()
Pod('kube-system', 'logs', 'n02', labels={}, owner=daemons).start()
time.sleep(20); kill(api); server(); connector(); time.sleep(8); [p.end() for p in pods]; need(20, lambda: not running(), 'the jobs end')
want = owed(pods)
def right():
    rows = usage()
    return 'kube-system' not in rows and all(abs(rows[name]['energy_j'] - joules) < 4 * 2500 for name, joules in want.items())
verdict = within(10, right, 1)
print('they owe', {name: round(joules) for name, joules in want.items()}); show(); sys.exit(0 if verdict else 1)
END

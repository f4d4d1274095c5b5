#!/bin/bash
# Two Ray clusters each have a node of their own, with all its GPUs. One asks for `wattlease/max: 2kW`, and the other's priority class has that maximum.
# Each one's head pod runs on a general node that wattlease does not manage, beside a pod of kube-system.
# Right: nodes that are not registered "are ignored" (docs/kubernetes.md). Nothing can slow that node, so both maximums hold on the jobs' own nodes.
# Wrong: the connector sees another namespace beside the head pods, and drops both maximums on all nodes. For the class's, no Event or log line says so.
# CONTROL=1 has kube-system's pods on another such node.
NODES='n[01-04]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/kubelib.sh"
up; play <<'END'
plane('asks', 'classed'); classes('thrifty: {max: 2kW}', 'thrifty'); connector()
for namespace, node, more in ('asks', 'n01', {'annotations': {'wattlease/max': '2kW'}}), ('classed', 'n02', {'priorityClassName': 'thrifty'}):
    Pod('kube-system', 'dns', 'general' if CONTROL else 'general-' + namespace).start()
    Pod(namespace, 'head', 'general-' + namespace, labels={'ray.io/cluster': 'train'}, **more).start()
    Pod(namespace, 'worker', node, 8, labels={'ray.io/cluster': 'train'}, **more).start()
need(20, lambda: len(running()) == 2, 'both jobs run'); time.sleep(3)
verdict = within(35, lambda: all(j.get('max_w') == 2000 and j['setting_w'] <= 2000 for j in running().values()), 1)
print(wl('job', 'list')); sys.exit(0 if verdict else 1)
END

#!/bin/bash
# After a backup, a bare pod runs alone on n01 for 20 s, and a Job's pod runs for 4 s beside a tenant on n02. Both are deleted. All is announced and measured, and kubelets make their usual Events.
# Later the control machines fail together. The API server and the connector restart, and the roots are restored with every jobs.db kept.
# Right (docs/reference/bills.md, After a restore): the records that jobs.db has kept stay as they are, and no job is made up.
# Wrong: the new connector takes every Event since the backup's bookmark for a pod that nobody saw, and dates it as unsure until now.
# CONTROL=1 leaves the Events out.
# shellcheck source=/dev/null disable=SC2034
NODES='n[01-04]'; for lib in lib restorelib; do . "$(dirname "$0")/../lib/$lib.sh"; done; . "$(dirname "$0")/kubelib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --demand 1.2kW; all_answer
play <<'END' &
def started(p):
    p.start(); about = {'kind': 'Pod', 'apiVersion': 'v1', 'namespace': p.namespace, 'name': p.name, 'uid': call('GET', p.path)['metadata']['uid'], 'fieldPath': 'spec.containers{main}'}
    CONTROL or call('POST', f'/api/v1/namespaces/{p.namespace}/events', {'metadata': {'name': p.name + '.1'}, 'involvedObject': about, 'reason': 'Started', 'type': 'Normal', 'count': 1,
        'source': {'component': 'kubelet', 'host': p.node}, 'firstTimestamp': stamp(p.began), 'lastTimestamp': stamp(p.began)})
    return p
api = plane('bare', 'brief', 'tenant', 'next'); first = connector(); tenant = started(Pod('tenant', 'serve', 'n02', 4))
need(20, running, 'the job runs'); time.sleep(7); wl('backup', D + '/b'); time.sleep(2)
bare, brief, before = started(Pod('bare', 'solo', 'n01', 8, labels={})), started(Pod('brief', 'test', 'n02', 4)), started(Pod('brief', 'other', 'n03', 8))
time.sleep(4); brief.end().delete(); before.end().delete(); time.sleep(2); after = started(Pod('next', 'train', 'n03', 8))
time.sleep(14); bare.end().delete(); after.end().delete(); time.sleep(15); print('before the failure:'); show(); had = usage()
kill(first); kill(api); open(D + '/failed', 'w').close(); server(); need(120, lambda: os.path.exists(D + '/restored'), 'the roots are restored')
connector(); time.sleep(12); tenant.end(); need(30, lambda: not running(), 'the job ends'); time.sleep(6)
print('after the restore:'); show(); has = usage()
for name in had: print(name, *(f"{rows[name]['energy_j']:.0f} J and a gap of {rows[name]['gap_node_s']:.0f} s;" for rows in (had, has) if name in rows))
kept = all(name in has and has[name]['energy_j'] >= had[name]['energy_j'] - 2400 for name in had)
sys.exit(0 if kept and not [r for r in runs() if r['id'].startswith(('brief/pod/', 'next/pod/'))] else 1)
END
scenario=$!
within 200 test -e "$D/failed" || unfit "the scenario did not get that far"
restore_all KILL 2>/dev/null; touch "$D/restored"; wait $scenario

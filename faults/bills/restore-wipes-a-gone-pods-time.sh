#!/bin/bash
# A job's one pod runs on n01 during a backup. 30 s later it completes and is deleted, and the job's next pod starts on n02. All is announced and measured.
# Then the API server and the connector restart, so that the first pod cannot be replayed, as is so some minutes after any backup. Later the roots are restored with every jobs.db kept.
# While they are down, the job gets another pod.
# Right: the job's bill is what it drew, or has a gap that covers what it lacks (docs/reference/bills.md, After a restore).
# Wrong: the new pod's notice replaces the nodes of the restored job before the connector looks there for vanished pods. Its dates then cut the first run's kept record
# back to the backup's bookmark, with no gap. It is a race, which the notice won in 2 runs of 3.
# CONTROL=1 leaves that pod out.
# shellcheck source=/dev/null
NODES='n[01-04]'; for lib in lib restorelib; do . "$(dirname "$0")/../lib/$lib.sh"; done; . "$(dirname "$0")/kubelib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name 'n[01,03-04]' --listen "$NET.20:0" --demand 1.2kW
bg agent2 "$WL" node --name n02 --listen "$NET.21:0" --demand 600W; all_answer
play <<'END' &
api = plane('vision'); first = connector(); pods = [Pod('vision', 'train', 'n01', 8).start()]
need(20, running, 'the job runs'); time.sleep(8); wl('backup', D + '/b'); time.sleep(30)
pods[0].end().delete(); time.sleep(3); pods.append(Pod('vision', 'train', 'n02', 8).start()); time.sleep(7)
kill(first, signal.SIGTERM); kill(api); server(); connector(); time.sleep(7); print('before the failure:'); show()
open(D + '/fail', 'w').close(); need(20, lambda: os.path.exists(D + '/failed'), 'the roots are down')
if not CONTROL: pods.append(Pod('vision', 'train', 'n03', 8).start())
need(120, lambda: os.path.exists(D + '/restored'), 'the roots are restored'); time.sleep(15)
for p in pods[1:]: p.end()
need(30, lambda: not running(), 'the job ends'); time.sleep(6)
want, slack = owed(pods, lambda node: 600 if node == 'n02' else 1200)['vision'], 6 * 1200
def right():
    row = usage()['vision']
    return want + slack >= row['energy_j'] >= want - slack - 1200 * row['gap_node_s']
verdict = within(10, right, 1)
print('it owes', round(want), 'and has', usage()['vision']); show(); sys.exit(0 if verdict else 1)
END
scenario=$!
within 200 test -e "$D/fail" || unfit "the scenario did not get that far"
kill -STOP "$PID_root1" "$PID_root2" "$PID_root3"; touch "$D/failed"; sleep 2
restore_all KILL 2>/dev/null; touch "$D/restored"; wait $scenario

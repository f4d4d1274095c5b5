#!/bin/bash
# Three jobs have n01 one after another, each alone. The first runs during a backup; its pod there then completes and is deleted, while its pod on n02 runs on. The second completes, and the third runs on.
# All is announced and measured. The control machines then fail together: the API server restarts, the roots are restored with every jobs.db kept, and the connector starts 25 s later.
# Right: the third job, which had n01 alone, is billed (J6).
# Wrong: the new connector calls the first job unsure on n01 from the backup until now, and the third job's energy is thrown away as a gap.
# CONTROL=1 does not delete the pod.
# shellcheck source=/dev/null
here=$(dirname "$0")/..; export NODES='n[01-04]'; . "$here/lib/lib.sh"; . "$here/lib/restorelib.sh"; . "$here/bills/kubelib.sh"
[ "$WL" != "${FORMAT6:-}" ] || eval "$(declare -f restore_all | sed 's/ --live//')"
up; play <<'END' &
api = plane('first', 'second', 'third'); old = connector(); a = Pod('first', 'train', 'n01', 8).start(); stays = Pod('first', 'train', 'n02', 8).start()
need(20, lambda: running(), 'the job runs'); time.sleep(12); wl('backup', D + '/b'); time.sleep(12)
a.end(); CONTROL or a.delete(); time.sleep(2)
b = Pod('second', 'train', 'n01', 8).start(); time.sleep(5); b.end(); time.sleep(2)
c = Pod('third', 'train', 'n01', 8).start(); time.sleep(32); print('before the failure:'); show()
kill(old); kill(api); open(D + '/failed', 'w').close(); failed = time.time(); server(); need(120, lambda: os.path.exists(D + '/restored'), 'the roots are restored')
time.sleep(25); connector(); time.sleep(12); c.end(); stays.end(); need(30, lambda: not running(), 'the jobs end')
want = owed((b,)); want['third'] = 2500 * (failed - c.began)
def right():
    rows = usage()
    return all(name in rows and rows[name]['energy_j'] >= joules - 10000 for name, joules in want.items()) and rows['third']['gap_node_s'] < 15
time.sleep(5); verdict = within(10, right, 1)
print('they owe at least', {name: round(joules) for name, joules in want.items()}); show(); print(wl('usage'), said('connector')[-600:]); sys.exit(0 if verdict else 1)
END
scenario=$!
within 200 test -e "$D/failed" || unfit "the scenario did not get that far"
restore_all KILL 2>/dev/null; touch "$D/restored"; wait $scenario

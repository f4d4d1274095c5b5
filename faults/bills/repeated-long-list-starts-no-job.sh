#!/bin/bash
# A list with `as_of` replaces 4,000 jobs by 4,000 others. The leader pauses for 1.5 s meanwhile. The client gets 503 or 504,
# sends the list again with the same request_id, as api.md says, and gets 200. There are no other lists and no notices. The script tries eight moments for the pause.
# Right: the running jobs are those of the list.
# Wrong: the old jobs have ended and the new ones do not run, so they have no priority, maximum or bill until another list comes. A list knows its own
# parts by the time at which a root received it, so the repeat takes the first try's ends for those of a newer list. CONTROL=1 pauses nothing.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/manylib.sh"
big 400
many "$PID_root1" "$PID_root2" "$PID_root3" <<'END'
import signal
def listed(turn): return [dict(id="%d-%04d" % (turn, n), nodes=span(1 + n % 133 * 3, 3 + n % 133 * 3), shares=[dict(cpus=1)]) for n in range(4000)]
def pause(root, after):
    time.sleep(after); os.kill(int(sys.argv[root]), signal.SIGSTOP); time.sleep(1.5); os.kill(int(sys.argv[root]), signal.SIGCONT)
def replace(turn, pause_after=None):
    body = dict(as_of=ok("/v1/jobs")["revision"], jobs=listed(turn))
    if pause_after and not control: threading.Thread(target=pause, args=(leader(), pause_after)).start()
    began = time.time(); ok("/v1/jobs/reconcile", body); took = time.time() - began; time.sleep(2)
    return took
replace(0); usual = replace(1)
for turn, part in enumerate((0.6, 0.4, 0.5, 0.7, 0.3, 0.8, 0.55, 0.45), 2):
    replace(turn, usual * part)
    missing = {job["id"] for job in listed(turn)} - {job["id"] for job in ok("/v1/jobs")["jobs"]}
    print("list %d was answered with 200, and %d of its 4,000 jobs do not run" % (turn, len(missing)))
    if missing: sys.exit(1)
END

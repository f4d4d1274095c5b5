#!/bin/bash
# A job runs on through a restore, and ends 35 s later with its notice lost. A list lacks it, and gives no date. The agents restart, and then the scheduler dates its end.
# Right (past.md: "if such a job did run on, a date within the hour bills that time"): it has its energy. CONTROL=1 clears it with `job clear` before the list.
# Wrong: all its time since the restore is a gap, though the roots had measured it.
# shellcheck source=/dev/null
for lib in lib apilib restorelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; started=$(date +%s.%N); wl job start 1 'n[01-08]'; sleep 4
api <<<'assert Client()("/v1/jobs/reconcile", {"jobs": [dict(id="1", nodes="n[01-08]")]})[0] == 200' && wl backup "$D/b" || exit 2
sleep 2; restore_all TERM; sleep 35; ended=$(date +%s.%N); sleep 1; try job show 1
[ -z "${CONTROL:-}" ] || wl job clear 1 || exit 2
api <<<'assert Client()("/v1/jobs/reconcile", {"jobs": [dict(id="2", nodes="n64")]})[0] == 200' || exit 2
sleep 2; stop agent; agent "$NODES"; sleep 4
api "$started" "$ended" <<'END' || exit 2
started, ended = map(float, sys.argv[1:])
run = dict(id="1", nodes="n[01-08]", started=iso(started), ended=iso(ended))
assert Client()("/v1/jobs/dates", {"from": iso(started - 1), "until": iso(time.time() - 1), "runs": [run]})[0] == 200
END
sleep 6; try job show 1; wl job show 1 --json | jq -e '.measured_s > 35'

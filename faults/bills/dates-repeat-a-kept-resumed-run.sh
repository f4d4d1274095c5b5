#!/bin/bash
# A job runs during a backup. It is suspended for 5 s, and ends 10 s after it resumes. Lists have seen that, so its second run is saved with a gap. The roots are restored with their jobs.db, and accounting then dates the job.
# Right (slurm.md: "A job pays only for time in which it is known to have run"): it has about the node time that it ran. CONTROL=1 leaves the restore out.
# Wrong: the second run is added beside its kept record, so `usage` has its node time twice.
# shellcheck source=/dev/null
for lib in lib apilib restorelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; export D; api >"$D/run" <<'END' || exit 2
call, job, began = Client(), dict(id="1", nodes="n[01-10]", account="a"), time.time()
def at(t): time.sleep(max(0, began + t - time.time()))
def send(path, **body): assert call("/v1/jobs/" + path, body)[0] == 200
send("start", **job); at(1); send("reconcile", jobs=[job])
assert os.system('"$WL" backup "$D/b" >&2') == 0
at(7); send("reconcile", jobs=[], held=[job], ran=[dict(id="1", ms=5000, age_ms=7000)])
at(14); send("reconcile", jobs=[job], ran=[dict(id="1", ms=9000, age_ms=14000)])
at(20); send("end", id="1")
print(json.dumps(dict(job, started=iso(began), ended=iso(began + 20), suspended=[{"from": iso(began + 5), "until": iso(began + 10)}])))
END
sleep 6; wl job list --since 1h --csv
[ -n "${CONTROL:-}" ] || restore_all TERM
sleep 12; api "$D/run" <<'END' || exit 2
call, run = Client(), json.load(open(sys.argv[1]))
assert call("/v1/jobs/reconcile", {"jobs": []})[0] == 200
assert call("/v1/jobs/dates", {"from": run["started"], "until": iso(time.time() - 1), "runs": [run]})[0] == 200
END
sleep 6; wl job list --since 1h --csv
wl usage --json | jq -e '.rows[0].node_s | debug < 190'

#!/bin/bash
# A job starts after the backup, and a list finds that it was suspended for a while. 6 s later the roots crash, and are restored with their jobs.db. No agent restarts. The job ends, and accounting dates it.
# Right (slurm.md: once sacct dates such time, the job "gets the energy that its nodes measured"): it has the 14 s since it resumed. CONTROL=1 leaves the restore out.
# Wrong: the time from its resumption to that list gets no energy.
# shellcheck source=/dev/null
for lib in lib apilib restorelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
common='call, job, began = Client(), dict(id="1", nodes="n[01-10]", account="a"), float(sys.argv[1])
def at(t): time.sleep(max(0, began + t - time.time()))
def send(path, **body): assert call("/v1/jobs/" + path, body)[0] == 200
def listed(): age = int((time.time() - began) * 1000); send("reconcile", jobs=[job], ran=[dict(id="1", ms=age - 3000, age_ms=age)])'
up; wl backup "$D/b" || exit 2
began=$(($(date +%s) + 2)); api $began <<END || exit 2
$common
at(0); send("start", **job); at(3); send("reconcile", jobs=[job]); at(12); listed(); at(18)
END
[ -n "${CONTROL:-}" ] || restore_all KILL
api $began <<END || exit 2
$common
end = 23
listed(); at(end); send("end", id="1"); at(end + 4); send("reconcile", jobs=[]); at(end + 10)
run = dict(job, started=iso(began), ended=iso(began + end), suspended=[{"from": iso(began + 6), "until": iso(began + 9)}])
send("dates", **{"from": iso(began), "until": iso(began + end + 9), "runs": [run]}); at(end + 20)
END
wl job list --since 1h --csv
wl job show 1 --json | jq -e '.measured_s > 12.5'

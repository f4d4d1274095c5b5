#!/bin/bash
# A job runs during a backup, and is then suspended twice. Lists have seen that, so its second run is saved with a gap. It runs on through a restore that keeps each jobs.db, and accounting then dates it.
# Right (slurm.md: "A job pays only for time in which it is known to have run"): it has no more node time than it ran. CONTROL=1 leaves the restore out.
# Wrong: the second run is added beside its kept record, so `usage` has its node time twice.
# shellcheck source=/dev/null
for lib in lib apilib restorelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
common='call, job, began = Client(), dict(id="1", nodes="n[01-10]", account="a"), float(sys.argv[1])
def at(t): time.sleep(max(0, began + t - time.time()))
def send(path, **body): assert call("/v1/jobs/" + path, body)[0] == 200
def listed(t, ran, held=False): at(t); send("reconcile", jobs=[job] * (not held), held=[job] * held, ran=[dict(id="1", ms=ran * 1000, age_ms=t * 1000)])'
up; export D; began=$(($(date +%s) + 2)); api $began <<END || exit 2
$common
at(0); send("start", **job); at(1); send("reconcile", jobs=[job])
assert os.system('"\$WL" backup "\$D/b"') == 0
listed(7, 5, True); listed(14, 9); listed(22, 15, True); listed(27, 17); at(31)
END
wl job list --since 1h --csv
[ -n "${CONTROL:-}" ] || restore_all TERM
api $began <<END || exit 2
$common
def date(until, **end):
    pauses = [{"from": iso(began + t), "until": iso(began + t + 5)} for t in (5, 20)]
    send("dates", **{"from": iso(began), "until": iso(began + until), "runs": [dict(job, started=iso(began), suspended=pauses, **end)]})
listed(45, 35); date(44); at(50); send("end", id="1"); at(53); date(52, ended=iso(began + 50)); at(58)
END
wl job list --since 1h --csv
wl usage --json | jq -e '.rows[0].node_s | debug < 440'

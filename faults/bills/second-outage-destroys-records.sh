#!/bin/bash
# The roots' shared storage fails some reads of jobs.db for 6 s, and the operator removes jobs.db.damaged to go on, as the refusal offers. 25,000 more jobs end, and it happens again.
# Right (past.md): each root's sound file is still there, under some name. CONTROL=1 leaves the first outage out.
# Wrong: a larger jobs.db.damaged.older is left from the first outage, so a nearly empty file is set aside over the sound one.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/apilib.sh"
thousands() { api <<END || exit 2
slurm = Client(token("slurm$1", "scheduler"))
for k in range($1 + 1):
    while slurm("/v1/jobs/reconcile", dict(jobs=[dict(id="j$1-%d-%d" % (k, i), name=os.urandom(125).hex(), nodes="n%02d" % (i % 64 + 1)) for i in range(1000 * (k < $1))]))[0] != 200: pass
    time.sleep(.3)
END
	sleep 12
}
outage() {
	for n in 1 2 3; do pid=PID_root$n; bg "errors$n" timeout 6 strace -f -qq -P "$D/data-$n/jobs.db" -e trace=pread64 -e inject=pread64:error=EIO:when=1+40 -p "${!pid}"; done
	for i in $(seq 20); do wl job start "$1$i" n01; wl job end "$1$i"; sleep 0.4; done >/dev/null
}
up; thousands 60
if [ -z "${CONTROL:-}" ]; then outage first; rm "$D"/data-?/jobs.db.damaged || exit 2; sleep 3; fi
thousands 25
for n in 1 2 3; do ln "$D/data-$n/jobs.db" "$D/sound-$n"; done
outage second; ls -l "$D"/data-?/jobs.db* "$D"/sound-?
[ -z "$(find "$D"/sound-? -links 1)" ]

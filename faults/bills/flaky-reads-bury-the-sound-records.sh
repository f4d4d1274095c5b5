#!/bin/bash
# 30,000 jobs have ended, which is more than the log keeps. For 6 s the roots' shared storage answers one read of jobs.db in 40 with an I/O error. No byte of any file is harmed.
# Right: the bills are still answered, at the latest once the operator has renamed jobs.db.damaged back, as the refusal says. CONTROL=1 has no errors.
# Wrong: each root also sets several new, nearly empty files aside. So jobs.db.damaged is one of those, and the advice leaves 17 jobs.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/apilib.sh"
bills() { wl usage --json | jq '[.. | objects | .jobs? | numbers] | max'; }
up; api <<'END' || exit 2
slurm = Client(token("slurm", "scheduler"))
for k in range(31):
    while slurm("/v1/jobs/reconcile", dict(jobs=[dict(id="j%d-%d" % (k, i), name=os.urandom(125).hex(), nodes="n%02d" % (i % 64 + 1)) for i in range(1000 * (k < 30))]))[0] != 200: pass
    time.sleep(.3)
END
sleep 15; [ "$(bills)" = 30000 ] || exit 2
for n in 1 2 3; do
	ln "$D/data-$n/jobs.db" "$D/first-$n"; pid=PID_root$n
	[ -n "${CONTROL:-}" ] || bg "errors$n" timeout 6 strace -f -qq -P "$D/data-$n/jobs.db" -e trace=pread64 -e inject=pread64:error=EIO:when=1+40 -p "${!pid}"
done
for i in $(seq 20); do wl job start "last$i" n01; wl job end "last$i"; sleep 0.4; done >/dev/null
grep -c 'records are damaged' "$D"/root?.log; stat -c '%n has %h names' "$D"/first-?
(($(bills) + 0 >= 30000)) && exit 0
for n in 1 2 3; do stop "root$n"; mv "$D/data-$n"/jobs.db{.damaged,}; done; for n in 1 2 3; do root "$n"; done
sleep 3; try usage; (($(bills) + 0 >= 30000))

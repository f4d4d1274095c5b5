#!/bin/bash
# For 4 s the roots' shared storage answers both reads and writes of the records' files with an I/O error. No byte is harmed.
# Right (as in read-errors-destroy-records): afterwards `usage` and `backup` work again. CONTROL=1 fails only the reads.
# Wrong: every root's sound file stays aside. Both commands fail for good, and advise the operator to delete those files.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
calls=pread64,pwrite64; [ -z "${CONTROL:-}" ] || calls=pread64
some_jobs() { for i in $(seq 12); do wl job start "$1$i" n01; wl job end "$1$i"; sleep 0.4; done >/dev/null; }
up; some_jobs early; wl usage || exit 2
for n in 1 2 3; do
	pid=PID_root$n file=$D/data-$n/jobs.db
	bg "errors$n" timeout 4 strace -f -qq -P "$file" -P "$file.new" -e "trace=$calls" -e "inject=$calls:error=EIO" -p "${!pid}"
done
some_jobs late; sleep 5; ls "$D"/data-?/jobs.db*
wl usage && wl backup "$D/b"

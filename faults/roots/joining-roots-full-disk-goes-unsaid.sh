#!/bin/bash
# A root is added whose disk has room for the log, but not for the records of 10,000 jobs. So it stays a non-voter for as long as nobody makes room.
# Right (S18, S15): `status` or `root list` says that its disk is full, and `root list` does not say that it votes. CONTROL=1 leaves room.
# Wrong: `status` has no warning, and `root list` says "joining; it votes, but has yet to copy the records of jobs".
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/apilib.sh"
CAP=190kW up; api <<'END' || exit 2
slurm = Client(token("slurm", "scheduler"))
for k in range(21):
    while slurm("/v1/jobs/reconcile", dict(jobs=[dict(id="j%d-%d" % (k, i), nodes="n%02d" % (i % 64 + 1)) for i in range(500 * (k < 20))]))[0] != 200: pass
    time.sleep(.3)
END
sleep 6; size=$(($(du -k "$D/data-1/root.db" | cut -f1) + 1300))k; [ -z "${CONTROL:-}" ] || size=50m
mkdir "$D/data-4"; mount -t tmpfs -o "size=$size" tmpfs "$D/data-4" || exit 2; trap 'halt; umount "$D/data-4"; rm -rf "$D" "$RUNTIME_DIRECTORY"' EXIT
wl root add "$NET.4" >/dev/null || exit 2; root 4; sleep 12
{ wl root list; wl status | grep ^warning; } | tee "$D/said"; grep -E 'WARN|ERROR' "$D/root4.log" | tail -n 3
! grep -q joining "$D/said" || { grep -qE 'records_unwritten|root_disk_stalled|no space|is full' "$D/said" && ! grep -q 'joining; it votes,' "$D/said"; }

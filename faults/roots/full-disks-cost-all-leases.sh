#!/bin/bash
# Needs root. Every root's disk is full, and whatever is freed is taken again at once. Job notices then write more than two snapshots' worth of log. The manager is killed, then the leader, which restarts. The cap is lowered.
# Right: `status` warns before the disks are full, no node falls, and the lowering is enforced. CONTROL=1 fills no disk. Wrong: nothing is saved, and all nodes fall at the takeover.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -m "$0"
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/fallslib.sh"; . "$(dirname "$0")/../lib/apilib.sh"
for n in 1 2 3; do mkdir "$D/data-$n"; mount -t tmpfs -o size=80m tmpfs "$D/data-$n" || exit 2; done
trap 'halt; umount "$D"/data-?; rm -rf "$D" "$RUNTIME_DIRECTORY"' EXIT
fill() { until [ -e "$D/end" ]; do cat /dev/zero >>"$D/data-$1/filler"; sleep 0.02; done; }
roots; serve || exit 2
if [ -z "${CONTROL:-}" ]; then
	for n in 1 2 3; do head -c $(($(df -B1 --output=avail "$D/data-$n" | tail -n 1) - 10000000)) /dev/zero >"$D/data-$n/filler"; done
	for _ in {1..20}; do warned=$(wl status | grep -c 'nearly full'); ((warned == 3)) && break; sleep 0.5; done
	for n in 1 2 3; do bg "fill$n" fill "$n"; done
fi
bg devices watch_devices
api <<'END'
slurm, end = Client(token("slurm", "scheduler")), time.time() + 40
for k in range(60):
    jobs = [dict(id="j%d-%d" % (k, i), name="x" * 200, nodes="n%04d" % (i % 64 + 1)) for i in range(1000 * (k % 2 == 0))]
    while slurm("/v1/jobs/reconcile", dict(jobs=jobs))[0] != 200 and time.time() < end: time.sleep(.1)
    if time.time() > end: break
print(k + 1, "lists were sent")
END
ls -ls "$D/data-1"
for n in 1 2; do v=PID_manager$n; kill -9 "${!v}"; sleep 4; bg "manager$n" "$WL" manager --id "$n" --listen "$NET.10:0"; sleep 2; done
n=$(leader); v=PID_root$n; kill -9 "${!v}"; sleep 4; root "$n"; sleep 3
try cap set 120kW --timeout 10s; try root list; wl status | grep ^warning
for _ in {1..20}; do working=$(wl root list | grep -cE '(leader|follower) '); ((working == 3)) && break; sleep 0.5; done
touch "$D/end"; wait "$PID_devices"; fell=$(grep -cvx "$SIZE above" "$D/devices.log")
echo "${warned:=3} roots warned in time; $fell looks found a node at its floor; the settings are $(sum) W; $working roots work"
((warned == 3 && fell == 0 && working == 3 && $(sum) <= 120000))

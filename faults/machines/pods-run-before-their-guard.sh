#!/bin/bash
# Three real nodes with four GPUs share 5.4kW, and their guards run in pods. r1 is idle, and reboots. After 12 s its kubelet starts a job's pods, and only 10 s later the guard's.
# Right (the cap holds; kubernetes.md): the others have made room for all that r1 can draw by then, and they get those watts back once its guard runs.
# Wrong: r1 counts at its last setting, so the draw passes the enforced cap by 1.7kW until its guard has started. CONTROL=1: the guard starts before the job.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/partslib.sh"
export KUBERNETES_SERVICE_HOST=$NET.99 # as in every pod
for r in r1 r2 r3; do for n in 1 2 3 4; do gpu $r $n; done; done
gpus() { local n; for n in 1 2 3 4; do put "$(gpudir r1 $n)" "$@"; done; }
gpus demand=60
CAP=5.4kW cluster 3 enforce --rest 200W; all_answer
others_have_the_rest() { (($(limits r2 r3) > 4100)); }
within 30 others_have_the_rest || unfit "the busy nodes do not get the idle one's watts"
kill -9 "$PID_agentr1" "$PID_guardr1"; sleep "${BOOT:-12}"
boot() { # Another socket gives the machine a new ID.
	bg guardr1 "$GUARD" enforce --sysfs "$T/r1/sys" --socket "$T/r1/booted" --originals "$T/r1/originals.json" "${FLAGS[@]}"
	bg agentr1 "$WL" node --name r1 --listen "$NET.21:7401" --guard "$T/r1/booted"; }
gpus power1_cap=560000000
[ -z "${CONTROL:-}" ] || { boot; all_answer; }
gpus demand=560
fits() { local draw=$((600 + $(limits r1 r2 r3))); ((draw <= 5400)) || { echo "$draw W drawn; the cap is $(wl status --json | jq -r .standing)"; false; }; }
wl status; throughout 10 fits || exit 1
[ -n "${CONTROL:-}" ] || boot
gpus demand=60; within 30 others_have_the_rest

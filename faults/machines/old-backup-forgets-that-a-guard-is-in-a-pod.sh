#!/bin/bash
# Three real nodes with four GPUs share 5.4kW, and their guards run in pods. The cluster is backed up and upgraded, and then restored from that backup. The third root's unit starts 20 s after the others.
# 15 s later r1, which is idle, reboots, and 12 s after that its kubelet starts a job before the guard.
# Right (kubernetes.md: such a node counts at all that it can draw once it has been silent for about 4 s): the others have made room.
# Wrong: each agent was told once that its guard is on record, and the restored roots drop that word until they switch formats again. CONTROL=1 takes the backup after the upgrade.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/partslib.sh"
export KUBERNETES_SERVICE_HOST=$NET.99 # as in every pod
for r in r1 r2 r3; do for n in 1 2 3 4; do gpu $r $n; done; done
gpus() { local n; for n in 1 2 3 4; do put "$(gpudir r1 $n)" "$@"; done; }
gpus demand=60; new=$WL
real() { bg "agent$1" "$new" node --name "$1" --listen "$NET.$((20 + ${1#r})):7401" --guard "$T/$1/socket"; }
upgraded() { within 30 status_is 'all(.warnings[]?; .code != "upgrade_unfinished")' || unfit "the upgrade is not finished"; }
WL=$FORMAT6; CAP=5.4kW cluster 3 enforce --rest 200W; all_answer
[ -n "${CONTROL:-}" ] || wl backup "$D/b" || unfit "no backup"
WL=$new
for n in 1 2 3; do within 20 wl root can-stop $n || unfit "root $n may not stop"; stop root$n; root $n; sleep 2; done
stop manager; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; sleep 3; all_answer; upgraded; sleep 10
[ -z "${CONTROL:-}" ] || wl backup "$D/b" || unfit "no backup"
restoring=()
for n in 1 2 3; do stop root$n; done
for n in 1 2 3; do rm -r "$D/data-$n"; wl restore --live "$D/b" --id $n --data "$D/data-$n" --cap 5.4kW --exit >>"$D/restore.log" 2>&1 & restoring+=($!); done
for pid in "${restoring[@]}"; do wait "$pid" || unfit "the restore failed"; done
root 1; root 2; sleep "${LATE:-20}"; root 3; confirm; all_answer; upgraded
others_have_the_rest() { (($(limits r2 r3) > 4100)); }
sleep 15; within 30 others_have_the_rest || unfit "the busy nodes do not get the idle one's watts"
kill -9 "$PID_agentr1" "$PID_guardr1"; sleep 12
gpus power1_cap=560000000 demand=560
draw=$((600 + $(limits r1 r2 r3))); echo "$draw W drawn; the cap is $(wl status --json | jq -r .standing)"
((draw <= 5400))

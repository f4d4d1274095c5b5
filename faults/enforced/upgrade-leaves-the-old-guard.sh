#!/usr/bin/env bash
# Needs the repository's history, or OLD_GUARD. Two real nodes of 0.6.0, whose guards are still those of 0.5.0, are upgraded by every step of deploying.md, which restarts roots, managers and agents, and no guard.
# One GPU of r1 is idle, and `node test` is run on both nodes.
# Right: "The load must want clearly more than that from every part, or the node passes only `partly`" (quarantine.md). Or `status`, which "shows who runs which version", says that the upgrade is unfinished.
# Wrong: `status` shows no old program, and r1 has "passed", though nothing has tested that GPU. The guard of 0.5.0 runs until the node's next boot, and does not report Slack.
# CONTROL=1 restarts the guards too.
# shellcheck disable=SC2016
NEW=$WL WL=$FORMAT6; source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
if [[ -z ${OLD_GUARD:-} ]]; then
	OLD_GUARD=$D/old-guard; mkdir "$D/old"
	{ git archive e078e9ea | tar -x -C "$D/old" && go build -C "$D/old" -o "$OLD_GUARD" ./cmd/wattlease-guard; } || unfit "no old guard"
fi
NEW_GUARD=$GUARD GUARD=$OLD_GUARD
for r in r1 r2; do for n in 1 2 3 4; do gpu $r $n; done; package $r 0; done
put "$(gpudir r1 1)" demand=60
have_watts() { await 30 '(($(limits r1) > 2000 && $(limits r2) > 2000))' || unfit "the nodes have no watts"; }
CAP=8kW cluster 2 enforce --rest 200W --boot 1020W; have_watts
WL=$NEW GUARD=$NEW_GUARD
for n in 1 2 3; do within 20 wl root can-stop $n >/dev/null || unfit "root $n cannot stop"; stop "root$n"; root $n; sleep 1; done
stop manager; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; sleep 3
for r in r1 r2; do stop "agent$r"; [[ -z ${CONTROL:-} ]] || { stop "guard$r"; guard $r enforce; }; real $r; done
sleep 5; have_watts; wl status | tee "$D/status"
[[ -z ${CONTROL:-} ]] && grep -q '^warning.*guard.*upgrade_unfinished' "$D/status" && exit 0
wl node test 'r[1-2]' --json >"$D/result"; cat "$D/result"
[ -s "$D/result" ] || unfit "the test gave no result"
jq -e '.passed | . != "r1" and . != "r[1-2]"' "$D/result" >/dev/null

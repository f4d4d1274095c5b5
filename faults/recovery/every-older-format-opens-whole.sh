#!/usr/bin/env bash
# Not a bug: a guard. A cluster of each older release gets all that its release knows: types, circuits, limits, loads, floors, holds, tokens, nodes that are off or removed, and jobs.
# Everything is stopped, and this version starts on its data. Then this version restores its backup.
# Right (deploying.md: it "opens the data and backups of every release"): both times all is as it was, the nodes get their leases, and no bill changes. FROM=N tries only that format.
# REBOOT=1 also reboots the roots at the upgrade.
# shellcheck source=/dev/null disable=SC2317,SC2329
NEW=$WL olds=("" "$FORMAT1" "$FORMAT2" "$RELEASED" "$FORMAT4" "$FORMAT5" "$FORMAT6")
if [[ -z ${FROM:-} ]]; then for n in 1 2 3 4 5 6; do echo "format $n"; FROM=$n "$0" || exit; done; exit; fi
WL=${olds[FROM]} NODES='n[001-132]'; source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/toolslib.sh"; cd "$D" || exit 2
maybe() { wl "$@" &>said || echo "format $FROM lacks $*: $(head -n 1 said)"; }
serve() { bg manager "$WL" manager --id 1 --listen "$NET.10:7411"; bg agent "$WL" node --name 'n[001-120]' --listen "$NET.20:7401" --demand 2.5kW; }
wl init c --nodes "$NODES" --cap 320kW --enclave-size 66 --roots "$NET.1,$NET.2,$NET.3" >/dev/null || unfit "init failed"
for n in 1 2 3; do root $n --create; done; within 30 wl cap &>/dev/null || within 5 wl status &>/dev/null || unfit "the roots do not serve"
serve; sleep 8
maybe node off 'n[121-124]'; maybe node remove 'n[125-126]' --no-wait; maybe node add 'cpu[1-4]' --min 300W --max 900W --device bmc --no-wait
maybe floor set 'n[001-008]' 2kW; maybe node set 'n[009-016]' --max 2.2kW; maybe node set 'n[017-020]' --when-cut-off keep; maybe node set 'n[021-024]' --reclaim-after 1m
maybe circuit add row 'n[033-096]' 150kW; maybe circuit add rack 'n[033-048]' 35kW; maybe feed set 400kW; maybe cap set 290kW --reason kept
maybe limit add summer 250kW --from '2031-07-14 14:00' --for 2h --ramp 10kW/min; maybe limit add now 285kW; maybe limit add daily 284kW --daily 01:00-02:00 --zone Europe/Berlin
maybe limit add weekdays 283kW --days mon-fri --from 03:00 --until 04:00; maybe limit add cdu 33kW --circuit rack; maybe limit add past 280kW --for 5s
maybe load set cooling 10kW; maybe load set pumps 2kW --ttl 1h --fallback 4kW; maybe ramp set 6MW/min
for role in viewer operator scheduler meter power grid researcher; do (umask 077; wl token create $role --role $role >$role.token 2>/dev/null); done; maybe token create gone --role admin; maybe token revoke gone
maybe node revoke-key n127
maybe job start 7 'n[001-008]' --account ana --user ana; maybe job start 8 'n[033-040]' --account bob --priority high; maybe job start 9 'n[097-104]' --account cy; maybe job set 8 --min 2kW --max 2.4kW; maybe job priority 9 low
sleep 4; maybe job end 7; sleep 9; maybe backup b
facts() { for what in cap 'node list' 'circuit list' 'limit list' 'load list' 'job list' 'token list' 'job show 7' usage 'history --who admin --since 1h'; do echo "== $what"; wl $what --json 2>/dev/null | jq -c --arg what "$what" '.. | objects
	| with_entries(select((.key | test("^(cap_w|feed_w|name|id|floor_w|min_w|max_w|limit_w|reading_w|fallback_w|ttl_s|members|priority|account|user|role|summary|daily|days|zone|circuit|when_cut_off|reclaim_after|enclave|ramp_w_per_min)$")) or .key == "energy_j" and $what == "job show 7")) | select(length > 0 and .enclave != "")'; done; }
facts >before; echo "$(wc -l <before) facts"; (($(wc -l <before) > 100)) || unfit "too few facts"
# A removed node that is silent counts at more after a restore, so it is left out.
# same NAME says whether every fact is still in the answer to its question, which may have more by now.
same() { facts >"$1"; python3 - before "$1" <<'END'
import json, sys
def read(path):
    parts = {}
    for line in open(path):
        if line.startswith("=="): part = parts[line.strip()] = []
        else: part.append(json.loads(line).items())
    return parts
old, new = map(read, sys.argv[1:])
lost = [(what, dict(fact)) for what in old for fact in old[what] if not any(all(item in now for item in fact) for now in new[what])]
for fact in lost[:12]: print(sys.argv[2], "lacks", *fact)
sys.exit(bool(lost))
END
}
leased() { within 40 settings_are '> 200000' && settings_are "<= $((FROM > 1 ? 275000 : 290000))" && within 20 status_is '.standing == "enforced"'; }
wrong=0; halt; [[ -z ${REBOOT:-} ]] || rebooted; WL=$NEW; for n in 1 2 3; do root $n; done; serve
leased || wrong=1; sleep 3; same upgraded || wrong=1; wl status | grep ^warning; wl usage
if [[ -s b ]]; then
	rm data-?/jobs.db; by_the_book TERM 290kW; wl confirm --yes --feed 400kW --wait 60s >/dev/null || wrong=1
	leased || wrong=1; same restored || wrong=1; wl usage
fi
exit $wrong

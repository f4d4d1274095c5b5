#!/bin/bash
# Not a bug: a guard, which is right on 541ef50 and must stay so. That release, in $FORMAT2, saves changes that stricter rules would refuse
# or treat otherwise. All its roots are killed, and the new ones replay its log.
# Right: every node, circuit, limit, job, bill and line of the history is as it was, and the old backup opens.
NEW=$WL WL=$FORMAT2; . "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; cd "$D" || exit 2
{ wl floor set 'n[01-08]' 2kW; wl node set 'n[01-08]' --max 1.5kW; wl circuit add rack 'n[17-32]' 45kW
  wl limit add summer 150kW --from '2031-07-14 14:00' --for 2h; wl load set cooling 10kW; wl cap set 180kW --reason kept
  wl job start 7 'n[09-16]' --account ana; sleep 2; wl job start 7 'n[09-16]' --account ana; sleep 2; wl job end 7
  wl job start 8 'n[33-40]' --account bob --priority high; } >/dev/null || exit 2
sleep 8; wl backup old.backup >/dev/null
facts() { for what in cap 'node list' 'circuit list' 'limit list' 'load list' 'job list' 'history --who admin' usage; do wl $what --json; done | python3 -c '
import json, re, sys
text, at, kept = sys.stdin.read(), 0, "cap_w feed_w name id floor_w min_w max_w limit_w reading_w members priority account summary revision refused energy_j".split()
def show(value):
    if isinstance(value, list): return [show(v) for v in value]
    if isinstance(value, dict):
        if said := {k: value[k] for k in kept if k in value and (k != "revision" or "summary" in value)}: print(said)
        for v in value.values(): show(v)
while (at := re.compile(r"\s*").match(text, at).end()) < len(text): value, at = json.JSONDecoder().raw_decode(text, at); show(value)'; }
facts >before
kill -9 "$PID_root1" "$PID_root2" "$PID_root3"; wait "$PID_root1" "$PID_root2" "$PID_root3" 2>/dev/null; stop manager; stop agent
WL=$NEW; for n in 1 2 3; do root $n; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 10
facts >after; echo "$(wc -l <before) facts"; (($(wc -l <before) > 70)) && diff before after && wl restore old.backup --dry-run

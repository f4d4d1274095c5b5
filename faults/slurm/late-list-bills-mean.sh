#!/bin/bash
# A job draws 3kW a node for 15 s, and its nodes then idle at 1.2kW. Its epilog is lost, and the first list that gets through comes 62 s later (as after
# an outage of the roots or of the link to them). That list dates the end rightly, in `ended`. The job is billed at the mean of its own time and the idle
# minute, with no gap. Its twin, whose epilog came, has the same dates and draw.
# Right: the job's energy is within 3% of its twin's, or its time is shown as a gap (docs/past.md). CONTROL=1 sends the list after 30 s. SWAP=1 overbills.
. "$(dirname "$0")/../lib/lib.sh"
CAP=200kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
[ -z "$SWAP" ] && a=3000 b=1200 || a=1300 b=3000
printf '0,%s\n22,%s\n600,%s\n' $a $b $b >"$D/trace"
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace"; sleep 4
{ wl job start lost 'n[01-16]' --account lost && wl job start twin 'n[17-32]' --account twin; } >/dev/null || exit 2
sleep 15; end=$(date +%s%3N); wl job end twin >/dev/null
sleep "$([ -z "$CONTROL" ] && echo 62 || echo 30)"
curl -sSf --noproxy '*' --cacert "$D/c/ca.pem" "https://$NET.$(leader):7400/v1/jobs/reconcile" -o /dev/null \
	-H @<(printf 'Authorization: Bearer %s' "$(cat "$D/c/admin.token")") -d "{\"jobs\": [], \"ended\": [{\"id\": \"lost\", \"ago_ms\": $(($(date +%s%3N) - end))}]}" || exit 2
sleep 8; try job show lost; try job show twin; try usage
{ wl job show lost --json; wl job show twin --json; } | python3 -c '
import json, sys
text = sys.stdin.read(); lost, at = json.JSONDecoder().raw_decode(text); twin = json.loads(text[at:])
rate = lambda j: j["energy_j"] / j["measured_s"]
print({k: (lost.get(k), twin.get(k)) for k in ("energy_j", "measured_s", "gap_s")})
sys.exit(bool(lost["measured_s"]) and abs(rate(lost) / rate(twin) - 1) > 0.03)'

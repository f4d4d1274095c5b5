#!/bin/bash
# shellcheck disable=SC2155
# Two backups are about 300,000 revisions apart, as after some days of jobs and readings. The newer is restored, and a lowering to 100kW is saved. Seconds later the older is restored.
# That skips only 100,000 revisions for each second since the cluster was made, counted from its own last one, so it begins below the lowering's revision and reuses it.
# Right: the lowering's revision is reported as lost, and never as enforced. CONTROL=1 restores the newer backup both times.
. "$(dirname "$0")/../lib/lib.sh"
revision() { curl -sS --retry 5 --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/token1")" -d '{"id":"1"}' "https://$NET.1:7400/v1/jobs/end" | grep -o '"revision":[0-9]*' | cut -d: -f2; }
notices() { # until the cluster has that revision
	while left=$(($1 - $(revision))); ((left > 0)); do
		((SECONDS < 115)) || { echo "$left revisions short"; exit 2; }; local calls=() A=$(wl root list | awk '$3 == "leader" { print $2 }')
		for t in 1 2; do curl -s -Z --parallel-max 100 --interface "$NET.3$t" --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/token$t")" -d '{"id":"1"}' "https://$A/v1/jobs/end#[0-$((left > 40000 ? 20000 : left / 2))]" >/dev/null 2>&1 & calls+=($!); done
		wait "${calls[@]}"
	done
}
restore() { for n in 1 2 3; do stop root$n; rm -r "$D/data-$n"; done; for n in 1 2 3; do bg root$n "$WL" restore --live "$D/$1" --id $n --data "$D/data-$n" --cap 190kW; done; confirm; }
CAP=190kW; roots; for t in 1 2; do wl token create slurm$t --role scheduler >"$D/token$t" 2>/dev/null; done
wl backup "$D/older" >/dev/null; notices "${APART:-301000}"; wl backup "$D/newer" >/dev/null; echo "revision $(revision) after $SECONDS s"
restore newer; began=$(date +%s); lowering=$(wl cap set 100kW --no-wait | grep -o '[0-9]*$'); echo "the lowering is revision $lowering"
sleep 1; restore "$([ -n "$CONTROL" ] && echo newer || echo older)"; echo "$(($(date +%s) - began)) s later the second restore is at revision $(revision)"
outcome() { curl -sS --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/revisions/$lowering"; }
outcome; notices "$lowering"; outcome | tee "$D/outcome"; wl cap | head -1; grep -q '"lost":true' "$D/outcome"

#!/bin/bash
# Every node of a hall keeps its setting. Its site's roots die, and the hall then gets a load of 20kW, which comes off its nodes. Then its leader is restarted, twice.
# Right (halls.md: such a hall keeps its loan without its site; promises.md: a root's failure moves no watt): the nodes keep 140kW.
# Wrong: each new leader works the loan out from the leases, which leaves out what paid for the load, and takes the load off that again. CONTROL=1 leaves the leader alone.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 160kW; cluster a 1 --when-cut-off keep; sleep 2; admit a 90kW; (reach a 160 30) || exit 2
signal KILL site; sleep 4; at a load set pumps 20kW --ttl 0 --no-wait || unfit "the load is not saved"; (reach a 140) || exit 2
for _ in 1 2; do
	[ -n "${CONTROL:-}" ] || { n=$(WATTLEASE_CLUSTER=$D/a leader); crash "a$n"; RUNTIME_DIRECTORY=$RUNTIME_DIRECTORY/a$n bg "a$n" "$WL" root --cluster "$D/a" --id "$n" --data "$D/a-data-$n"; }
	sleep 8; echo "the hall has $(kw a)kW"
done
at a status; (($(kw a) >= 138))

#!/bin/bash
# A site's later limit of 290kW is called enforced. Hall a then gets holds, which still fit it, and its agent hangs. Hall b then adds a load of 1kW with a fallback of 60kW, whose sender dies.
# Right (journal/promised-room.md: a load is enforced once the ledger fits, and over hung nodes it "stays pending"): the load is not called enforced, or the limit holds. CONTROL=1 adds the load at the site.
# Wrong: a hall's load waits only for a credit for its present reading. So every change says enforced, and the limit is passed once the fallback counts.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 460kW; cluster a 2; hung=$!; cluster b 3; admit a 80kW; admit b 80kW; reach a 190 30; reach b 190 30
at b load set cooling 1kW --wait 8s || unfit "the first reading is not enforced"
start=$((SECONDS + 35)); at site limit add dr 290kW --from +35s --for 1h || unfit "the limit is not saved"
at a node set 'a[01-64]' --when-cut-off keep --wait 8s || unfit "the hold is not enforced"
kill -STOP "$hung"; sleep 4; where=b; [[ ! ${CONTROL:-} ]] || where=site
at $where load set cooling 1kW --ttl 20s --fallback 60kW --wait 8s || { echo "the load is not called enforced"; exit 0; }
sleep $((start + 4 - SECONDS)); at site status; at b status; echo "4 s into the limit the settings are $(kw '')kW, where 230kW are allowed"
(($(kw '') <= 230))

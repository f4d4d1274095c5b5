#!/bin/bash
# A cluster has GPU and CPU nodes, and a rack of the latter. A CPU node is removed and added again. Then all keys are changed by security.md.
# Right: the node has its type's range, the steps work as written, and the rack stays under its limit.
NODES='n[01-72]'; . "$(dirname "$0")/../lib/lib.sh"
rack() { wl device show 'n[41-72]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))'; }
CAP=80kW; up --feed 100kW --type 'name=cpu nodes=n[41-72] min=300W max=900W'; cd "$D" || exit 2
wl circuit add cpus 'n[41-72]' 20kW && wl node remove n72 || exit 2
wl node add n72 --dry-run; wl node add n72; wl node list n72 | tee listed; grep -q 1.2kW listed && exit 1
wl backup b || exit 2
wl init new --roots "$NET.1,$NET.2,$NET.3" --nodes "$NODES" --cap 80kW --min 1W >/dev/null || exit 1
hash=$(grep ^admin_token_sha256 new/cluster.yaml)
sed "s/^admin_token_sha256.*/$hash/" c/cluster.yaml >new/cluster.yaml
halt; mv c old; mv new c; restoring=()
for n in 1 2 3; do mv "data-$n" "lost-$n"; wl restore --live b --id $n --data "data-$n" --new-tokens --cap 80kW --exit 2>/dev/null & restoring+=($!); done
for pid in "${restoring[@]}"; do wait "$pid" || exit 1; done
for n in 1 2 3; do root $n; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"
confirm; wl feed set 100kW || exit 1; sleep 20; try status
wl cap --token-file old/admin.token && exit 1
echo "settings of $(sum) W, and $(rack) W in the rack"; (($(sum) > 75000 && $(sum) <= 80000 && $(rack) <= 20000)) && ! wl status | grep -q ^warning

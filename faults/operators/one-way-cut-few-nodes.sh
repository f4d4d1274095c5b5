#!/bin/bash
# Needs root and nft. Datagrams from an enclave's manager to 7 of its 256 nodes are lost; those from the nodes arrive.
# A second manager is well, and reaches every node.
# 541ef50: the 7 fall to their floors and the enclave moves only after about 6 s. Meanwhile `status` has no warning, and `node list`
# gives them a setting that they do not have. With ALONE=1 there is no second manager, and those answers stay wrong for good.
# Right: "A manager ... is cut from some of its peers: its work goes to a better one in about a second", so no lease is lost,
# and no answer shows a lapsed node above its floor. With CONTROL=1 the cut is both ways, and that holds.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up; NODES='n[001-256]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=600kW; roots; for m in 1 $([ -n "$ALONE" ] || echo 2); do bg manager$m "$WL" manager --id $m --listen "$NET.1$m:0"; done
agent 'n[001,009-256]'; bg few "$WL" node --name 'n[002-008]' --listen "$NET.21:0" --demand 2.5kW; sleep 5
field() { python3 -c 'import json, sys; print(json.load(sys.stdin)[0][sys.argv[1]])' "$1"; }
from=$NET.1$(wl device show n002 --json | field manager)
nft "table ip t { chain c { type filter hook input priority 0; ip saddr $from ip daddr $NET.21 drop; ${CONTROL:+ip saddr $NET.21 ip daddr $from drop;} }; }" || exit 2
sleep "$([ -n "$ALONE" ] && echo 20 || echo 4)"
real=$(wl device show n002 --json | field setting_w); told=$(wl node list n002 --json | field setting_w)
echo "n002 is set to $real W; node list says $told W"; wl why n002; wl status | grep -E '^(nodes|warning)'
if [ -n "$ALONE" ]; then ((told == real)); else ((real > 2000)); fi

#!/bin/bash
# shellcheck disable=SC2089,SC2090
# Root 1 is replaced by a machine with a new address, as docs/roots.md says: "The other roots need no restart". Later it leads.
# Right: every root still serves the API (docs/reference/api.md), and a lowering that is sent to any root is saved.
. "$(dirname "$0")/../lib/lib.sh"
call() { curl -sS -m 15 -o "$D/answer" -w '%{http_code}' --cacert "$D/c/ca.pem" --connect-to "root.wattlease:7400:$1:7400" "https://root.wattlease:7400$2" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "${@:3}"; }
CAP=190kW; up
stop root1; listed "$D/c" $NET.{4,2,3}; stop manager; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; stop agent; agent "$NODES"
rm -r "$D/data-1" "$D/c/roots/mark-1"; try root replace --id 1 --data "$D/data-1"; root 1; sleep 4
for _ in $(seq 20); do l=$(leader); [ "$l" = 1 ] && break; v=PID_root$l; kill -STOP "${!v}"; sleep 0.8; kill -CONT "${!v}"; sleep 1; done # any election that root 1 wins
sleep 3; try root list; wl status | grep -E '^(roots|warning)'; bad=0
for n in 2 3; do
  echo "root $n: /readyz $(call $NET.$n /readyz)"
  for args in /v1/cap /metrics '/v1/cap -d {"cap_w":150000}'; do code=$(call $NET.$n $args); echo "root $n: $args: $code $(head -c 130 "$D/answer")"; [ "$code" = 200 ] || bad=1; done
done
exit $bad

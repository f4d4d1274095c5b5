#!/bin/bash
# `POST /v1/cap?dry_run=true` is refused, so that it cannot make a real change. With `;x=1` after it the parameter is dropped unseen, and the cap is changed.
# So it is with "dry_run": null in the body, though the schema has a boolean there. Right: 400, and no change. CONTROL=1 sends `&x=1` and true.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; A=$(wl root list | awk '$3 == "leader" { print $2 }') bad=0
call() {
	wl cap set 190kW --no-wait >/dev/null; echo "POST /v1/cap$1 $2"
	curl -sS -m 5 --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$A/v1/cap$1" -d "$2" | cut -c1-160
	wl cap | grep '^cap *100kW' && bad=1
}
call "?dry_run=true$([ -n "$CONTROL" ] && echo '&' || echo ';')x=1" '{"cap_w":100000}'
call '' "{\"cap_w\":100000,\"dry_run\":$([ -n "$CONTROL" ] && echo true || echo null)}"
exit $bad

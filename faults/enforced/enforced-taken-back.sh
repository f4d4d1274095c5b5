#!/bin/bash
# A lowering is enforced, and /v1/revisions/N says so. Later some devices begin to ignore their grants. The same revision is then "under way" again,
# and after the next raise it is "enforced" once more: the outcome is worked out from the present, and is not stored.
# Right (S3: a change "keeps that outcome while the history has it"): it stays enforced, and `status` alone says that the cap is passed. CONTROL=1 holds no device.
. "$(dirname "$0")/../lib/lib.sh"
call() { curl -sS -m 5 --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$A$1"; }
up; A=$(wl root list | awk '$3 == "leader" { print $2 }')
revision=$(wl cap set 130kW | awk '/^saved/ { print $4 }')
call "/v1/revisions/$revision" | tee "$D/first"; grep -q '"enforced":true' "$D/first" || exit 2
[ -n "${CONTROL:-}" ] || wl device hold 'n[01-48]' 3.1kW >/dev/null; sleep 4
call "/v1/revisions/$revision" | tee "$D/later"
grep -q '"enforced":true' "$D/later"

#!/bin/bash
# A token that expires at the end of 9999, in a zone west of UTC, is saved. From then on /v1/tokens answers 200 with an empty body, on every root and after
# restarts, so `token list` fails and no admin can see which tokens exist. Right: it is refused or listed. CONTROL=1 gives that time in UTC.
. "$(dirname "$0")/../lib/lib.sh"
roots
zone=$([ -z "${CONTROL:-}" ] && echo -05:00 || echo Z)
curl -sS --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/tokens/create" \
  -d "{\"name\": \"x\", \"role\": \"admin\", \"sha256\": \"$(echo x | sha256sum | cut -c-64)\", \"expires\": \"9999-12-31T23:59:59$zone\"}"
wl token list

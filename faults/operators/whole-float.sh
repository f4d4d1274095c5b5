#!/bin/bash
# A meter's script computes 12.5 * 1000, and its JSON library writes 12500.0, which JSON Schema counts as an integer.
# Right: the reading is saved. 541ef50: 400, "cannot unmarshal number 12500.0 into Go struct field".
. "$(dirname "$0")/../lib/lib.sh"
roots
curl -sS --cacert "$D/c/ca.pem" -H @<(echo "Authorization: Bearer $(cat "$D/c/admin.token")") "https://$NET.1:7400/v1/loads/set" -d '{"name": "pumps", "load_w": 12500.0}'; echo
wl load list | grep -q '12.5kW'

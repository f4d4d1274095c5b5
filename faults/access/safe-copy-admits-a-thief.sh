#!/bin/bash
# admin.token is stolen and revoked after the backup. The roots' machines are lost, and the backup is restored with the safe copy of the cluster directory.
# Right: the thief gets nothing, and the operator gets a new token on a root's machine. CONTROL=1 has no thief.
. "$(dirname "$0")/../lib/lib.sh"
roots; cd "$D" || exit 2; sleep 1; copy safe; mkdir thief; cp -p c/{cluster.yaml,ca.pem,admin.token} thief
wl backup b && wl token create ana --role admin --out ana && wl token revoke admin --token-file ana || exit 2
halt; rm -r data-? c; mv safe c
for n in 1 2 3; do bg root$n "$WL" restore --live b --id $n --data "data-$n" --cap 190kW --exit; done; wait
for n in 1 2 3; do root $n; done
[ -n "$CONTROL" ] || ! wl token create thief --role admin --cluster thief --timeout 20s || exit 1
wl token create bo --role admin --recover --out bo --timeout 20s && wl token revoke admin --token-file bo && wl confirm --yes --no-wait --token-file bo || exit 1
wl history --token-file bo; ! wl token whoami --cluster thief

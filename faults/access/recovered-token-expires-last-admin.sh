#!/bin/bash
# All roots are lost, and created again from copies of the cluster directory. The operator makes the new first token with --recover and --expires, and confirms.
# Right: a cluster always keeps an admin token that never expires, as `token revoke` ensures. So that token is refused, or some admin still works later. CONTROL=1 gives no --expires.
# Wrong: it takes the place of the only lasting admin. Once it has expired nobody can change the cap or take a backup, and --recover is refused.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
roots; copy safe
for n in 1 2 3; do stop "root$n"; done
for n in 1 2 3; do bg "root$n" "$WL" root --create --accept-loss --cap 100kW --cluster "$D/safe" --id "$n" --data "$D/new-$n"; done
recover() { wl token create ana --role admin --recover --cluster "$D/safe" --timeout 30s "$@" >"$D/ana"; }
expires=(--expires 15s); [ -z "${CONTROL:-}" ] || expires=()
sleep 3; recover "${expires[@]}" || recover || exit 2
wl confirm --yes --no-wait --token-file "$D/ana" || exit 2
sleep 16
wl token whoami --token-file "$D/ana" || wl token create bo --role admin --recover --cluster "$D/safe" >/dev/null

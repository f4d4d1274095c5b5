#!/bin/bash
# An admin revokes their own token. That is saved and holds at once, but the command then reads its progress with that token, and exits 5,
# which means "saved and not yet enforced". Right: exit 0. CONTROL=1 revokes it with another token.
. "$(dirname "$0")/../lib/lib.sh"
roots; (umask 077; wl token create ana --role admin >"$D/t" 2>/dev/null)
[ "$CONTROL" ] || export WATTLEASE_TOKEN_FILE=$D/t
wl token revoke ana

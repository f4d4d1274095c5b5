#!/bin/bash
# An operator's cluster file has the roots' host names, while the roots know each other by address. An admin adds a fourth root.
# Right (S16): `root list` shows four roots, of which one leads. CONTROL=1 gives the operator the addresses.
# Wrong: it shows seven, with two leaders.
# shellcheck source=/dev/null
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up
source "$(dirname "$0")/../lib/lib.sh"
wl init "$D/c" --nodes "$NODES" --cap 150kW --roots 127.0.0.1:7101,127.0.0.1:7102,127.0.0.1:7103 >/dev/null
for n in 1 2 3; do root $n --create $(first_cap); done; wl token whoami --timeout 30s >/dev/null || exit 2
copy desk; [ -n "${CONTROL:-}" ] || listed "$D/desk" localhost:710{1,2,3}
sleep 1; wl root add 127.0.0.1:7104 >/dev/null || exit 2; root 4; sleep 5
wl root list --cluster "$D/desk" | tee "$D/list"; (($(grep -c '^[0-9]' "$D/list") == 4))

#!/bin/bash
# A meter's owner tries a reading with --dry-run and the meter's own token. It would take 40 kW from job 1. (A `power` token's `node on --dry-run` goes the same way.)
# Right: the preview does not claim that no job is affected; it may say that this token cannot see jobs. Before its fix: "no job would lose or gain power". CONTROL=1 uses the admin's token.
. "$(dirname "$0")/../lib/lib.sh"
CAP=160kW; up; wl job start 1 "$NODES"; (umask 077; wl token create chiller --role meter >"$D/token"); [ -z "$CONTROL" ] || cp "$D/c/admin.token" "$D/token"; sleep 2
try load set cooling 40kW --dry-run --token-file "$D/token" | tee "$D/said"
grep -qF '[exit 0]' "$D/said" && ! grep -q 'no job would lose' "$D/said"

#!/bin/bash
# The notice says 14:00 to 19:00 at -04:00, and the operator types on a UTC machine.
# Right: 5 hours (until 23:00 UTC), or a refusal that asks for --zone. 541ef50: 1 hour, exit 0.
. "$(dirname "$0")/../lib/lib.sh"
roots; TZ=UTC try limit add dr 120kW --from 2029-07-11T14:00-04:00 --until 19:00 | tee "$D/said"
! grep -qF '[exit 0]' "$D/said" || TZ=UTC wl limit list | grep -qE 'until .*(23:00 UTC|19:00 *-04)'

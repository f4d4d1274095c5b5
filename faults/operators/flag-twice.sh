#!/bin/bash
# Right: both peaks are limited, or the command is refused. 541ef50: exit 0, and only 17:00-20:00 is kept.
. "$(dirname "$0")/../lib/lib.sh"
roots; try limit add peaks 120kW --daily 07:00-09:00 --daily 17:00-20:00 --zone Europe/Stockholm | tee "$D/said"
! grep -qF '[exit 0]' "$D/said" || { wl limit list >"$D/list"; grep -q 07:00 "$D/list" && grep -q 17:00 "$D/list"; }

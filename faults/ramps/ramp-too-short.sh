#!/bin/bash
# Right: the preview says that the rate cannot be kept, and by how much the draw will jump; `why` gives the limit's own figure.
# 541ef50: "with a ramp of 2kW/min", and then the draw falls by 28kW at once.
. "$(dirname "$0")/../lib/lib.sh"
up; from=$(date -d '+60 sec' +%FT%T%:z); wl status | grep ^draw
try limit add dr 130kW --from "$from" --for 1m --ramp 2kW/min --dry-run | tee "$D/said"
try limit add dr 130kW --from "$from" --for 1m --ramp 2kW/min; sleep 2; wl status | grep -E '^(ceiling|draw)'; try why n05
! grep -qF '[exit 0]' "$D/said" || grep -qiE 'jump|at once|too (short|little|late)|cannot' "$D/said"

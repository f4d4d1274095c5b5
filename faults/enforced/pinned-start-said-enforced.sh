#!/bin/bash
# An operator has pinned job a at low. Another repeats its start with --priority high, first as a dry run. A start leaves a pin as it is.
# Right: the preview shows no gain, and the command does not say "enforced" with no note while the job stays low (api.md: such a start is enforced "once each of its nodes
# has taken a grant made with it"). 57e97dd: the preview has it at high priority, with a large gain; the start is "enforced", exit 0; nothing changes. CONTROL=1 leaves the pin out.
. "$(dirname "$0")/../lib/lib.sh"
CAP=120kW up; wl job start a 'n[01-32]' --priority low; wl job start b 'n[33-64]'; [ "$CONTROL" ] || wl job priority a low; sleep 3
try job start a 'n[01-32]' --priority high --dry-run | tee "$D/preview"; try job start a 'n[01-32]' --priority high | tee "$D/said"; sleep 3; try job list
wl job list | grep -q '^a  *high' && exit 0
! grep -q '^a  *high' "$D/preview" && { grep -q '^note' "$D/said" || ! grep -q '^enforced' "$D/said"; }

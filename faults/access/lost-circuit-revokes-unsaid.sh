#!/bin/bash
# A restore loses the circuit rack7 and the revocation of its keys. The admin repeats `node revoke-key rack7`, confirms, repeats it once more, and previews adding the circuit again.
# Right: a revocation that ends no node's key says so each time, and a preview says that 8 nodes would lose their keys. CONTROL=1 takes the backup after the circuit was added.
# Wrong: the second revocation says only "enforced", while all 8 keep their leases. The preview says that nobody would lose power, and the change then floors the job.
# shellcheck source=/dev/null
for lib in lib restorelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; { wl backup "$D/b" && wl circuit add rack7 'n[01-08]' 30kW; } >/dev/null || exit 2
[ -z "${CONTROL:-}" ] || { rm "$D/b"; wl backup "$D/b"; }
wl node revoke-key rack7 >/dev/null || exit 2; confirm() { :; }; restore_all TERM
try node revoke-key rack7 --no-wait; wl confirm --yes --gone rack7 >/dev/null && wl job start j 'n[01-08]' >/dev/null || exit 2; sleep 25
leased() { wl device show n01 --json | jq -e '.[0].setting_w > 1200' >/dev/null; }
try node revoke-key rack7 | tee "$D/again"; sleep 4; leased || exit 0
wrong=0; grep -q 'note\|exit [^0]' "$D/again" || { echo "WRONG: enforced with no note, and n01 has a lease"; wrong=1; }
try circuit add rack7 'n[01-08]' 30kW --dry-run | tee "$D/preview"; try circuit add rack7 'n[01-08]' 30kW; sleep 5
leased || grep -q key "$D/preview" || { echo "WRONG: n01 is at its floor, and the preview named no key"; wrong=1; }
exit $wrong

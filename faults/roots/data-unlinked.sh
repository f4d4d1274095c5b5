#!/bin/bash
# A clean-up removes the data directories of two running roots. Both go on writing to files that no longer have a name.
# Right: "saved" means on a majority's disks (docs/reference/promises.md). So the roots write their files again, and the lowering outlasts
# a restart; or else it is not called saved; or `status` warns while a restart of one root at a time would still mend it.
# 541ef50: saved and enforced, no warning and no line in any log. After a restart no root can lead.
. "$(dirname "$0")/../lib/lib.sh"
up --feed 200kW; wl cap set 190kW >/dev/null
[ -n "$CONTROL" ] || { rm -r "$D/data-1" "$D/data-2"; }
sleep 35; wl cap set 150kW || exit 0
wl status | grep '^warning.*root' && exit 0
try root list; for n in 1 2 3; do stop root$n; done; rebooted; for n in 1 2 3; do root $n; done
wl cap --timeout 6s | grep '^cap  *150kW'

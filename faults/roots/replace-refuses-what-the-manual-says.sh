#!/usr/bin/env bash
# After a power cut, root 3 of three has lost its disk, and the others wait for it. recovery.md says "replace it with an empty root", which is `root replace --id 3 && systemctl start`. `root list` points there too.
# Right: those steps bring the nodes back. Root 3 has no data, so nothing can be lost.
# Wrong: `root replace` refuses, as its data "may be the last copy of a change", and the root is not started. Only the refusal's last sentence gives the way out.
# CONTROL=1 only starts the root.
NODES='n[01-16]'; source "$(dirname "$0")/../lib/lib.sh"
CAP=38kW up
kill -9 "$PID_root1" "$PID_root2" "$PID_root3"; wait "$PID_root1" "$PID_root2" "$PID_root3" 2>/dev/null; rebooted; rm -r "$D/data-3"
root 1; root 2; within 10 settings_are '< 20000' || unfit "no node falls"
wl root list
if [[ ${CONTROL:-} ]] || wl root replace --id 3 --data "$D/data-3"; then root 3; fi
within 15 settings_are '> 37000'

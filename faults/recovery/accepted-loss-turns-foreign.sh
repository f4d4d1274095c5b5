#!/bin/bash
# Two disks are lost, and root 1 accepts the loss. The empty roots are killed and started again TIMES times (4), GAP seconds apart (0.2, then others), as in a crash loop.
# Right (S12; 66226c5): the cluster goes on. Wrong: it waits for good, and `root list` calls root 1, the only one with the data, foreign and advises replacing it.
# It is a race, so several losses are tried. CONTROL=1 kills nothing.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up --enclave-size 64
for gap in ${GAP:-.2 .3 .25 .15}; do
	for n in 1 2 3; do stop "root$n"; done; rm -r "$D"/data-[23]; root 1 --accept-loss --cap 110kW; root 2; root 3
	[ -n "$CONTROL" ] || for _ in $(seq "${TIMES:-4}"); do
		sleep "$gap"; for n in 2 3; do v=PID_root$n; kill -9 "${!v}"; wait "${!v}" 2>/dev/null; root "$n"; done
	done
	wl token whoami --timeout "${WAIT:-20s}" >/dev/null || { echo "no leader, with a gap of $gap s"; wl root list; tail -n 3 "$D"/root[12].log; exit 1; }
	sleep 1
done

#!/bin/bash
# A run across three machines. The copy of one part is interrupted: its settings files lose their second halves.
# The merge counts lines only after it has merged, so the audit judges the run without those writes, and says that all held.
# The same cut in a record of one machine gives exit 2. Right: exit 2. CONTROL=1 copies the part whole, and it exits 0.
. "$(dirname "$0")/../lib/lib.sh"
printf '%s\n' 'name: span' 'duration: 12s' 'machine: {nodes: 192, cap: 450kW, enclave_size: 64, nodes_per_process: 32}' \
	'jobs: [{id: ocean, nodes: "n[0001-0192]", power: 3kW}]' >"$D/s.yaml"
unset WATTLEASE_CLUSTER WATTLEASE_DEVICES; span=("$D/s.yaml" --machines "$NET.1,$NET.2,$NET.3" --cluster "$D/span")
wl lab prepare "${span[@]}" >/dev/null; start=$(($(date +%s) + 6))
for p in 1 2 3; do bg lab$p "$WL" lab run "${span[@]}" --start $start --place $p --data "$D/disks" --out "$D/parts/$p"; done; wait
[ -z "$CONTROL" ] && for f in "$D"/parts/2/*/settings/*.csv; do truncate -s $(($(stat -c %s "$f") / 2)) "$f"; done
wl audit "$D/parts" >"$D/said" 2>&1; code=$?; grep -E 'held$|BROKEN|^wattlease' "$D/said"; echo "[exit $code]"
if [ -n "$CONTROL" ]; then ((code == 0)); else ((code == 2)); fi

#!/bin/bash
# No fault. Six announced high jobs on `inband` nodes each step up once, from 1.7kW to 2.7kW, 4 s apart. Otherwise every demand is flat. A normal job takes the rest of the cap.
# A step that waits up to 7 s for a probe is owed meanwhile, and the debts add up.
# Right (B5, C10): the audit passes. CONTROL=1 has them all step at once.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
gap=4; [ -z "${CONTROL:-}" ] || gap=0
{
	printf 'name: steps\nduration: 50s\nmachine: {nodes: 320, cap: 700kW, enclave_size: 64, nodes_per_process: 32, device: inband}\njobs:\n'
	for k in {0..5}; do printf '  - {id: j%d, nodes: "n[%04d-%04d]", power: [[0s, 1.7kW], [%ds, 2.7kW]], priority: high}\n' "$k" $((k * 32 + 1)) $((k * 32 + 32)) $((20 + k * gap)); done
	echo '  - {id: filler, nodes: "n[0193-0320]", power: 3.1kW}'
} >"$D/steps.yaml"
wl lab run "$D/steps.yaml" --out "$D/record" 2>&1 | tee "$D/out" | grep -E -A1 '^(reuse |owed_pct)'
grep -Eq '^reuse +held' "$D/out"

#!/bin/bash
# No fault, inband devices. Small parallel jobs start with no notice, each in pairs of nodes across three enclaves.
# Right: `reuse` holds. Wrong: in about 1 run in 25, one takes over 10 s to climb, since each of its nodes judges its trials alone.
. "$(dirname "$0")/../lib/simlib.sh"
alike='noise: 0.04, announce: false'
for seed in {1..100}; do
	go run ./cmd/simulate score --seed "$seed" <(printf '%s\n' 'duration: 26s' 'machine: {nodes: 192, cap: 326400, enclave_size: 64, roots: 3, managers: 1, nodes_per_process: 8, device: inband}' jobs: \
		"- {id: u0, start: 6.28s, power: 2760, spread: 0.05, $alike, sync: 60ms, wait: 1500, nodes: 'n[0055-0056,0067-0068,0103-0104,0149-0150,0167-0168]'}" \
		"- {id: u1, start: 3.39s, power: 3040, spread: 0.03, $alike, sync: 60ms, wait: 1300, nodes: 'n[0041-0044,0049-0050,0083-0084,0121-0122]'}" \
		"- {id: u2, start: 6.58s, power: 3020, spread: 0.03, $alike, sync: 110ms, wait: 1300, nodes: 'n[0005-0006,0063-0064,0089-0090,0099-0100,0123-0124]'}" \
		"- {id: u3, start: 8.48s, power: 2900, spread: 0.05, $alike, sync: 60ms, wait: 1500, nodes: 'n[0033-0034,0037-0038,0117-0118,0127-0128,0153-0154]'}" \
		"- {id: fill, power: 3100, priority: low, nodes: 'n[0003-0004,0017-0018,0027-0028,0039-0040,0047-0048,0073-0074,0085-0086,0091-0092,0125-0126,0135-0136,0139-0142,0157-0158,0171-0172,0179-0182]'}") || exit
done

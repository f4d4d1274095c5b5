# Every message to or from a root is 200 ms late.
name: distant-roots
duration: 20s
machine: {nodes: 9600, cap: 24000000W, enclave_size: 256, roots: 5, managers: 20, nodes_per_process: 50}
jobs:
  - {id: a, nodes: "n[0001-3840]", priority: high, power: [[0s, 3kW], [2s, 1.8kW]], period: 3s, spread: 0.03, noise: 0.02}
  - {id: b, nodes: "n[3841-6720]", power: [[0s, 3kW], [3.1s, 2kW]], period: 4.3s, spread: 0.03, noise: 0.02}
  - {id: c, nodes: "n[6721-9600]", power: 2.9kW, spread: 0.03, noise: 0.02}
events:
  - {at: 3s, do: degrade, target: "root:all", delay: 200ms, for: 10s}

# A high-priority job swings by 7 MW every 200 ms.
name: fast-swing
duration: 15s
machine: {nodes: 9600, cap: 24000000W, enclave_size: 256, roots: 5, managers: 20, nodes_per_process: 50}
jobs:
  - {id: hi, nodes: "n[0001-4000]", priority: high, power: [[0s, 3.1kW], [200ms, 1.3kW]], period: 400ms}
  - {id: rest, nodes: "n[4001-9600]", power: 3kW, noise: 0.02}

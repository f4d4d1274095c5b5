# Every node's demand jumps by up to 30% twice a second.
name: noisy
duration: 15s
machine: {nodes: 9600, cap: 24000000W, enclave_size: 256, roots: 5, managers: 20, nodes_per_process: 50}
jobs:
  - {id: a, nodes: "n[0001-9600]", power: 2.5kW, noise: 0.3}

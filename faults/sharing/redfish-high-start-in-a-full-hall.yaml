duration: 60s
machine:
  nodes: 256
  cap: 563200
  enclave_size: 64
  roots: 3
  managers: 2
  nodes_per_process: 32
  device: bmc
  halls: [{name: h01, nodes: "n[0001-0128]", base: 160000, limit: 396800}, {name: h02, nodes: "n[0129-0256]", base: 160000, limit: 243200}]
  types: [{nodes: "n[0137-0256]", device: redfish}]
jobs:
  - {id: j1t0, nodes: "n[0001-0016]", power: 2862, start: 0.00s, end: 44.31s, spread: 0.03, noise: 0.02, priority: normal, sync: 400ms, wait: 1600, curve: 0.5}
  - {id: j1t44, nodes: "n[0001-0016]", power: 2461, start: 44.81s, end: 60.00s, spread: 0.03, noise: 0.02, priority: normal, sync: 60ms, wait: 1600, curve: 1}
  - {id: j17t0, nodes: "n[0017-0096]", power: [[0.00s, 2673], [8.29s, 1500]], start: 0.00s, end: 27.70s, spread: 0.03, noise: 0.02, priority: normal, period: 11.85s, sync: 1000ms, wait: 1600, curve: 1}
  - {id: j17t27, nodes: "n[0017-0096]", power: 2704, start: 27.71s, end: 43.40s, spread: 0.03, noise: 0.02, priority: normal, sync: 1000ms, wait: 2000, curve: 1}
  - {id: j17t49, nodes: "n[0017-0096]", power: 2900, start: 49.40s, end: 60.00s, spread: 0.03, noise: 0.02, priority: high, sync: 60ms, wait: 2000, curve: 0.5}
  - {id: j97t0, nodes: "n[0097-0104]", power: 1862, start: 0.00s, end: 44.91s, spread: 0.03, noise: 0.02, priority: low, sync: 400ms, wait: 2000, curve: 0.5}
  - {id: j97t45, nodes: "n[0097-0104]", power: 2262, start: 45.41s, end: 60.00s, spread: 0.03, noise: 0.02, priority: low}
  - {id: j105t0, nodes: "n[0105-0144]", power: 1760, start: 0.00s, end: 44.04s, spread: 0.03, noise: 0.02, priority: normal}
  - {id: j105t44, nodes: "n[0105-0144]", power: 2336, start: 44.05s, end: 51.78s, spread: 0.03, noise: 0.02, priority: high}
  - {id: j145t0, nodes: "n[0145-0152]", power: [[0.00s, 2404], [4.28s, 1500]], start: 0.00s, end: 40.44s, spread: 0.03, noise: 0.02, priority: low, period: 6.11s, sync: 150ms, wait: 1300, curve: 1}
  - {id: j145t40, nodes: "n[0145-0152]", power: [[0.00s, 3038], [3.64s, 1500]], start: 40.45s, end: 50.67s, spread: 0.03, noise: 0.02, priority: high, period: 5.20s, sync: 150ms, wait: 2000, curve: 0.5}
  - {id: j145t51, nodes: "n[0145-0152]", power: 1911, start: 51.17s, end: 60.00s, spread: 0.03, noise: 0.02, priority: normal}
  - {id: j153t0, nodes: "n[0153-0160]", power: 2442, start: 0.00s, end: 42.62s, spread: 0.03, noise: 0.02, priority: normal}
  - {id: j153t48, nodes: "n[0153-0160]", power: 2847, start: 48.62s, end: 60.00s, spread: 0.03, noise: 0.02, priority: low, sync: 150ms, wait: 1300, curve: 0.5}
  - {id: j161t0, nodes: "n[0161-0176]", power: [[0.00s, 2938], [3.46s, 1500]], start: 0.00s, end: 25.37s, spread: 0.03, noise: 0.02, priority: normal, period: 4.95s, sync: 150ms, wait: 1300, curve: 1}
  - {id: j161t31, nodes: "n[0161-0176]", power: 2793, start: 31.37s, end: 60.00s, spread: 0.03, noise: 0.02, priority: high, sync: 1000ms, wait: 1600, curve: 1}
  - {id: j177t0, nodes: "n[0177-0184]", power: 1791, start: 0.00s, end: 39.26s, spread: 0.03, noise: 0.02, priority: normal}
  - {id: j177t39, nodes: "n[0177-0184]", power: [[0.00s, 2516], [3.33s, 1500]], start: 39.76s, end: 60.00s, spread: 0.03, noise: 0.02, priority: low, period: 4.75s}
  - {id: j185t0, nodes: "n[0185-0192]", power: [[0.00s, 2507], [4.13s, 1500]], start: 0.00s, end: 29.77s, spread: 0.03, noise: 0.02, priority: high, period: 5.90s}
  - {id: j185t35, nodes: "n[0185-0192]", power: 1820, start: 35.77s, end: 60.00s, spread: 0.03, noise: 0.02, priority: high}
  - {id: j193t0, nodes: "n[0193-0200]", power: 1802, start: 0.00s, end: 23.96s, spread: 0.03, noise: 0.02, priority: high}
  - {id: j193t29, nodes: "n[0193-0200]", power: 2865, start: 29.96s, end: 60.00s, spread: 0.03, noise: 0.02, priority: high, sync: 60ms, wait: 2000, curve: 0.5}
  - {id: j201t0, nodes: "n[0201-0256]", power: 2829, start: 0.00s, end: 9.53s, spread: 0.03, noise: 0.02, priority: normal}
  - {id: j201t10, nodes: "n[0201-0256]", power: 2709, start: 10.03s, end: 48.73s, spread: 0.03, noise: 0.02, priority: low}
  - {id: j201t49, nodes: "n[0201-0256]", power: 2117, start: 49.23s, end: 60.00s, spread: 0.03, noise: 0.02, priority: normal, sync: 400ms, wait: 1600, curve: 0.5}

# Three clusters under one site. Watts follow the jobs from hall to hall, and no fault drops a node to its floor.
name: three-halls
duration: 40s
machine:
  nodes: 384
  cap: 900kW
  enclave_size: 64
  roots: 3
  managers: 2
  site_round_trip: 4ms
  halls:
    - {name: east, nodes: "n[0001-0192]", base: 360kW, limit: 560kW}
    - {name: west, nodes: "n[0193-0320]", base: 240kW, limit: 380kW}
    - {name: annex, nodes: "n[0321-0384]", base: 120kW, limit: 190kW}
jobs:
  - {id: wide, nodes: "n[0001-0256]", start: 0s, end: 25s, power: 2.9kW}
  - {id: long, nodes: "n[0257-0384]", start: 0s, end: 40s, power: 2.9kW}
events:
  - {at: 5s, do: cut, target: "hall:west", for: 10s}
  - {at: 5.1s, do: set_cap, cap: 800kW, expect: ok}
  - {at: 5.15s, do: kill, target: "site:leader", for: 5s}
  - {at: 16s, do: set_cap, cap: 700kW, expect: refused}
  - {at: 18s, do: set_cap, cap: 900kW, expect: ok}
  - {at: 22s, do: kill, target: "east/root:leader", for: 5s}
  - {at: 30s, do: kill, target: "site:all", for: 5s}

# Drawn. Some jobs swing in step with a sensor that reads instants.
name: in-step
duration: 60s
machine: {"nodes": 256, "cap": 649364, "enclave_size": 64, "roots": 3, "managers": 2, "nodes_per_process": 8, "device": "ideal"}
jobs:
- {"id": "j0", "start": "0ms", "nodes": "n[0001-0024]", "period": "70ms", "noise": 0.01, "power": [["0ms", 3018], ["50ms", 1811]]}
- {"id": "j1", "start": "0ms", "nodes": "n[0025-0048]", "period": "140ms", "noise": 0.01, "power": [["0ms", 3078], ["110ms", 1672]]}
- {"id": "j2", "start": "0ms", "nodes": "n[0049-0072]", "period": "90ms", "noise": 0.01, "power": [["0ms", 3034], ["70ms", 1635]]}
- {"id": "j3", "start": "0ms", "nodes": "n[0073-0096]", "period": "120ms", "noise": 0.01, "power": [["0ms", 3099], ["90ms", 2010]]}
- {"id": "j4", "start": "0ms", "nodes": "n[0097-0120]", "period": "100ms", "noise": 0.01, "power": [["0ms", 2976], ["80ms", 1981]]}
- {"id": "j5", "start": "0ms", "nodes": "n[0121-0144]", "period": "50ms", "noise": 0.01, "power": [["0ms", 2921], ["30ms", 1452]]}
- {"id": "j6", "start": "0ms", "nodes": "n[0145-0168]", "period": "140ms", "noise": 0.01, "power": [["0ms", 2830], ["110ms", 1805]]}
- {"id": "j7", "start": "0ms", "nodes": "n[0169-0192]", "period": "140ms", "noise": 0.01, "power": [["0ms", 2868], ["110ms", 1621]]}
- {"id": "hungry", "start": "0ms", "nodes": "n[0193-0256]", "power": 3100, "priority": "low"}

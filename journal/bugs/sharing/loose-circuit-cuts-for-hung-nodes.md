# Hung nodes starved a rack whose limit had room

**Found by** an independent test of reuse, by a model.

**How it showed.** Twelve nodes hung at 3.1 kW, and the rack's highest setting was lowered to 2 kW. Its 20 healthy nodes stayed at 1.3 kW (`loose-circuit-cuts-for-hung-nodes`).

**Cause.** A circuit that cannot bind offered each part only the sum of its ranges, and the hung nodes' old watts used that up.

**Fix.** In an enclave with holds, a part is also offered its stuck watts, as far as the circuit has them to spare.

**Test:** `TestALooseCircuitTakesNothingForAHungNode`.

# A circuit was said to bind while no manager ran

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** The only manager stopped while a circuit bound. Its nodes fell to their floors, and `why` said `no_manager`. `circuit list`, `status` and the metrics still blamed the circuit.

**Cause.** The leader kept the circuit's last level, however old.

**Fix.** `CircuitLevel` counts only while the manager of one of the circuit's enclaves is heard.

**Tests.** `TestACircuitWithNoManagerBindsNobody` and `faults/operators/binds-with-no-manager.sh`.

**Cost.** A circuit within one enclave may not be shown as binding during a takeover.

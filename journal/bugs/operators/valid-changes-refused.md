# Valid changes of nodes were refused

Found by an independent test of operators' commands, by a model.

**How it showed.** `node add` chose an enclave that was ending (`add-picks-ending-enclave`). One `floor set` that lowered some floors and raised others was refused though the result fitted (`levelled-floors-refused`).

**Cause.** An ending enclave has the size 0, so it was the smallest. The check of floors counted each node at the higher of its two.

**Fix.** Empty enclaves are chosen last. Floors that a request lowers count as room for those that it raises, which wait until that room is free. Both begin with format 5.

**Test.** `valid_test.go` in `state`. The simulator's check of `cap_change` had the same sum as the bug, and failed 3 of 4,476 seeds. It now takes off what that same entry lowers; its checks of the reserves, the lasting floors and the devices are unchanged.

**Cost.** While such raises wait, nothing is leased above the floors. If a lowered node is silent, they wait until it answers or is switched off.

An independent review, by a model, found the old sum in the auditor too (`TestTheAuditAllowsFloorsToBeLevelled`).

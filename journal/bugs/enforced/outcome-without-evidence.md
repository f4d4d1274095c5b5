# Changes were "enforced" by default, and an outcome could be taken back

**Found by** independent tests of the roots, leases, limits and tools, and a design review, by models.

**How it showed.** A refused reading or job notice was "enforced". So was a priority that no node had heard of, and a highest setting on devices that ignored it. A
lowering that was enforced read as under way once devices began to disobey, and as enforced again later.

**Cause.** `Outcome` answered "enforced" for any revision that it had nothing against. Devices that disobey were laid over that answer by each reader, from the present.

**Fix.** A revision is enforced only if a record says that a request was saved there. Recorded overdraws hold up caps, limits, readings, floors and ranges in the state
itself, so the outcome is decided once. A priority awaits an acknowledgement from each of the job's nodes.

**Tests.** `TestOnlyASavedRequestIsEverEnforced`, `TestADeviceThatIgnoresItsGrantsHoldsUpOnlyWhatIsStillUnderWay` and `TestAPriorityIsEnforcedOnceItsNodesHaveAnswered`;
`faults/enforced/refused-enforced.sh`, `enforced-taken-back.sh`, `max-held-enforced.sh` and `priority-said-enforced.sh`.

**Wrong turns.** A priority first waited as a floor does, and so behind any raise that had no room; a later tester found that (`faults/operators/priority-waits-for-floor.sh`).
It also listed the job's nodes in an order that differs between replicas, which a seed showed (`TestReplicasAwaitTheNodesOfAPriorityInOneOrder`).

**Cost.** `job priority` waits for the job's nodes, dead ones too, and sends their enclaves' rosters again. `/v1/revisions/N` is 404 for an entry that was no request.

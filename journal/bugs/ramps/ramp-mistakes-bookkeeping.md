# The ramp took bookkeeping for demand

**Found by** an independent test of the limits, a review of the design, and a trial of others' leads, all by models.

**How it showed.** Under `ramp set 10kW/min`, with no change of any demand:

| Change | What happened | Script in `faults/` |
|---|---|---|
| A circuit that binds nobody is removed | The nodes fell to their floors, and took 16 minutes to return | `circuit-remove-under-ramp` |
| Floors are lowered, or an enclave is split | Half of the power was lost for minutes | `floor-under-ramp`, `split-under-ramp` |
| The roots pause for 2.5 s, and no lease runs out | All nodes were cut to their floors | `ramp-pause-floors` |
| A circuit that binds nobody is added | A cut of 100 kW, and a jump back | `circuit-add-swings` |
| Floors are raised, under every setting | A jump of 32 kW | `floor-raise-leaks-ramp` |

Leases that ran out during a takeover or an election also came back in one jump, which the manual admitted.

**Causes.** The ramp counted watts above the floors, followed every momentary fall of use, and guessed from its own timers which enclaves had fallen. A new circuit's first offers were a guess too.

**Fix.**
- For a few seconds after floors, circuits or members change, the ramp follows small falls only at its own rate. Falls that managers report still count at once.
- Managers report the headroom that a change of floors replaces or uncovers.
- Managers alone say which leases have run out, from their grants' deadlines and from a takeover's claims. The root's timers are gone.
- An enclave keeps its share while its summary is older than its parts. A new circuit's offers wait until its parts have said what they hold.

Keeping the allowance as whole settings would have been shorter. But the floors of nodes that are switched on would then come out of running jobs.

**What failed.** A manager first took the watts that it gave up off its pool's budget. A pool keeps its level for 20 ms while it waits for the root, and
in that time gave them out again. Now nothing is raised until the root has answered.

**Tests.** `TestAHarmlessChangeCostsNothingUnderARamp`, `TestACircuitThatBindsNobodyCutsNobodyWhenItIsAdded`, `TestRemovingASharedCircuitCutsNobody` and `TestARampBoundsTheRiseAfterAnOutageOfAnyLength`, in the simulator.

**Cost.** Under a ramp, an enclave raises nothing for about 300 ms after a lease has run out. A new circuit that spans enclaves is enforced one round trip later, or 250 ms if a
manager is silent. A manager of the last release does not report what an outage cost its nodes, so upgrade the managers with the roots.

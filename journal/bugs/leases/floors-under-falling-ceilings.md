# No floor was reserved while the ceiling kept falling

**Found by** independent tests of limits and of load, and a review of the design, by models.

**How it showed.** On `bmc` devices, no `node on`, higher floor or reading was enforced for as long as a ramp fell or a meter climbed, so Slurm could not boot nodes
(`faults/ramps/ramp-starves-floors.sh`, `ramp-blocks-power-up.sh`, `meter-starves-floors.sh`). One `node on` a second did the same under a steady ceiling (`power-ups-starve-each-other.sh`).

**Cause.** Floors were reserved only at an instant when all that was held, with every floor that was asked for, fitted the newest ceiling. Cuts take 1.5 s there, so that instant never came.

**Fix.** Waiting floors stand in turns, by revision (`state/turns.go`), under the cap and in circuits. The state keeps the earlier ceilings that are above the present one
(`state/ceilings.go`). A turn, or a reading, has to fit only the highest ceiling since it was saved. The offers for any later lowering were made with its watts left out, so that lowering is not delayed.

| What could go wrong | What prevents it |
|---|---|
| A lowering is called enforced, and an earlier floor then passes it | The lowering counts such floors, in its outcome and in `status`. Once it is met, no earlier ceiling counts for more |
| A floor uses an old ceiling though nobody was cut for it then | A floor that rises further goes to the back. The earlier ceilings are dropped when floors or overdraws are found, when the floors do not fit, and in a recovery |

**A wrong guess.** Only lowering the earlier ceilings, once a later one is met, looks simpler. But a floor that is larger than a step of the ramp frees enough to meet each new step, and so never gets its own room.

**Found on the way.** The new seeds showed that a climbing meter kept a lower cap waiting too (seed 4475). A cap or a named limit now leaves later rises of the loads to their readings.
The new check also showed that a limit which was added on its falling ramp, and never met, was called enforced once its ramp had risen again (seed 38080). It is now replaced.

**A first version passed a limit.** An independent test, by a model, had a floor wait beside devices that ignored their grants. A limit started, some were mended, and the floor was reserved under the ceiling of long ago
(`faults/leases/stale-ceiling-floor.sh`). What such devices draw now counts in whether the floors fit (`TestAFloorThatOverdrawsHeldUpDoesNotPassALaterLimit`).

**Tests.** `state/ceilings_test.go`, and `TestANodeIsSwitchedOnWhileItsRoomKeepsShrinking` in the simulator. A tenth of the seeds draw falling ceilings and demand progress. All seeds check that the
ledger never passes a ceiling that was called enforced.

**Cost.** A lowering that comes just after a raised floor is enforced only once the cuts for both are made. Snapshots of format 3 gain three fields.

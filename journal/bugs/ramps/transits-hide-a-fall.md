# One move after another hid a fall from the ramp

**Found by** an independent test of the core, by a model.

**How it showed.** An enclave was split or merged every 2 s. A lowering of 20 s then came back in one jump, from 450 to 693 kW under 60 kW/min (`moves-keep-the-ramp-above-a-lowering`).

**Cause.** A move's watts stayed in transit for a fixed time, whether or not they had arrived, so successive moves chained. They were also added to the headroom, though a move takes them only from the wants.
Changes of floors chained in the same way. The ramp's seeds made at most three changes, and none while the draw was down.

**Fix.** `root/transits.go` keeps the kinds apart. A move's watts count only under the cap, and end half a second after as many nodes answer as before. A floor's end half a second after the last floor is acknowledged.

**What failed.** With that alone, 3 of 600 ramp seeds lost watts, all on `bmc`. The long transit had covered for a mover's want, which sank while the node sat at its floor, and again when its late sensor showed that in its new enclave.
Now both managers keep its want, from when it leaves until it has been measured again. Keeping it only from falling let the estimator's guesses raise it for good on nodes that always move, and 6 of 800 new seeds failed.
Keeping it fixed hid the end of their jobs, and 9 of 200 failed. So only a reading that nothing holds back lowers it.

**Tests.** The seeds from 2,200,000,000,000 keep watts in transit while the draw falls. 120 of the first 300 failed before, and 2 of 800 do now. `TestRampSeeds` plays 20.

**Cost.** Under a ramp, the want of a node that has moved does not rise for one measurement. While a floor's watts are in transit, a rebalance looks at each node.

**Since.** Moves that never paused could still hide a fall, until [the allowance was held to the draw](ceaseless-moves-hide-a-fall.md).

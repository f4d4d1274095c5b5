# On `redfish`, a small high job in a full hall got no raise for 30 s

That broke `reuse` in 4 of 6 simulated runs. It was found by an independent test of the rules for BMCs, by a model.

**Cause.** Its nodes had one write left, which must bring most of a raise. Room came in smaller pieces, and other nodes took each of those. Other jobs' guesses were also higher than `reuse` needs, and were undone in two cuts.

**Fix.** Room is saved up for an urgent raise of a high job, and for any that has waited longer than a cut takes. A small job is guessed to need 86% of its range, and a clear overshoot is undone in one cut. None of the six runs broke after that. The parts were not weighed apart on this file.

**Test.** `TestAHighJobInAFullHallGetsItsRaise`, and `redfish-high-start-in-a-full-hall`.

**What is left.** A job whose nodes have no write at all still waits for one.

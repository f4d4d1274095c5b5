# A quarantine forgot a draw past the range

**Found by** a reading of the code, by a model.

**How it showed.** In a unit test, a node of up to 300 W that had been caught at 450 W counted at 300 W once its job idled.

**Cause.** Its acknowledgement of a floor passed for proof of a limit, though a stuck device gives that too. While it was overdrawn it also counted only at what its job had drawn so far.

**Fix.** No acknowledgement ends [`Unlimited`](../../unlimited-machines.md) in a quarantine. A machine that is seen past its range counts at all that its parts can draw.

**Cost.** Such a machine keeps more from others until it passes its test or is cleared.

**Tests.** `TestAMachineThatWasCaughtAboveItsRangeCountsAtItsPeakUntilItsQuarantineEnds`.

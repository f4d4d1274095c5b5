# After many restarts, an empty root never got the records

**Found by** an independent test of restarts, by a model.

**How it showed.** In about the ninth round of restarts, with 7,000 other jobs each time, the copy never began (`faults/roots/restarts-block-copying.sh`).

**Cause.** Each root handed on every running job that it had ever heard of, until the answer passed 16 MiB and was cut.

**Fix.** Those copies serve only a recovery or the switch from format 3, so a root now leaves out those of its present epoch. It is asked again when its epoch changes.

**What lost.** A higher limit would only have put it off.

**Cost.** None.

**Tests.** `TestCopiesOfThePresentEpochAreNotHandedOn`.

**Left.** By reading, over 16 MiB of jobs that run at one recovery would still be cut.

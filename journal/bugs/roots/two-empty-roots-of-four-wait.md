# Two empty roots of four waited, where one empty and one dead went on

**Found by** an independent test of recovery, by a model (`two-empty-roots-of-four-wait`). All four said that saved changes may be lost, and advised a backup, which would have lost a lowering that two disks had.

**Cause.** Half of an even number of disks meet every majority, so they are enough. The roots knew that only while exactly one was silent.

**Fix.** The rule for even numbers also applies when all are heard and only half are whole. The empty ones then vote only for the longest log, as they did beside a dead root.

**Cost.** With two disks of four empty, a third that was secretly rolled back is no longer shown to an operator. That is more than a minority, and stopping one empty root had the same effect before.

**Test.** `TestAnEvenClusterGoesOnWithHalfOfItsDisksEmpty` empties all but one of the majority that saved the last changes.

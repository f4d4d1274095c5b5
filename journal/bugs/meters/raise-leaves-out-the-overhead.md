# A raise left out the supplies' losses

**Who found it.** An independent test of meters, by a model.

**How it showed.** With `overhead: 10%`, the feed passed its cap after each raise. A rack whose limit was raised while its reader was stopped stayed over it.

**Cause.** The reader added the losses for the limit that it had last heard of, and the roots knew nothing of them.

**Fix.** From format 7 a load says which limit its losses are for. The entry that raises the cap, ends a limit or raises a circuit's limit adds the rest to the load and to its fallback. The reader still adds them too, so it is as safe as before beside roots of 0.6.0.

**Test.** `TestTheEntryThatRaisesTheCapAddsItsLosses`, `TestTheEntryThatRaisesACircuitsLimitAddsItsLosses`, the seeds from 180.5 billion, `raise-leaves-out-the-overhead` and `raised-circuit-lacks-its-overhead`.

**Cost.** New fields of format 7, and in the API.

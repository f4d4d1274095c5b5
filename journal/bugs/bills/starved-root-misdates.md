# A root that was short of CPU dated changes in the past

**Found by** an independent test of the core, by a model.

**How it showed.** With no clock touched, changes and notices were dated up to 0.6 s before they were sent, and roots saw steps of the clocks. At 9,600 nodes on an overloaded host, bills were 4 to 9% off with no gap (`faults/bills/starved-leader-misdates.sh`).

**Causes,** by reading.

- A check read the majority's time, its own wall clock, the uptime and the steady clock one after another. A stall between two looked like a wrong clock.
- A hello that has waited on a stalled root can seem fresher than it is, which puts the majority's time in the past.

**Fix.** A check reads the clocks again if that took over 10 ms. If the majority seems up to 2 s behind both the agreed time and the root's own clock, the time goes back only after ten such checks in a row.

**An option that lost.** Timing each hello's arrival exactly would also change the round trips that elections go by.

**Tests.** `TestAStallWhileTheClocksAreReadMovesNoTime` and `TestLateHellosTakeTheTimeBackOnlyIfTheyLast`, each seen to fail without its rule. The script is a rare race: three runs passed with the fix, but so did three without it.

**Cost.** If only the other roots' clocks are set back by under 2 s, a root follows about a second later.

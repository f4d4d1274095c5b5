# An old fault, or a silence, pardoned a broken meter

**Found by** an independent test of the fixes for meters, by a model.

| How it showed | Cause |
|---|---|
| A meter lost an input while its nodes were low, and was caught when they rose. The cut pardoned it, and the cap was passed every 21 s | The other loads at the catch were taken from the broken meter's own readings |
| A caught meter was out of reach for a minute, in which the other loads rose within the terms. It was pardoned | Its readings had no times, so that rise passed for a jump |

These were the fourth and fifth wrong pardons. So I first wrote tests that draw the gain, the onset, the jobs, silent nodes, gaps, restarts and the other loads. The old rule pardoned 13 of 300 broken meters, and 21 of 300 more under swings that the sensors blur.

**Fix.** There is one rule, in `mending.go`. A meter with one gain reads in proportion to its feed. Between two stretches of readings, the feed changes by at most *C*: the nodes' most in the second, less their least in the first, plus each `other_rise` that fits into the time.
As a factor that is at most 1 + *C*/*F*. *F* is the smallest feed that the first stretch allows if *C* is a rise, and its nodes plus `other_most` if *C* is a fall. A meter is pardoned only if its readings grow by more, with its error against it at both ends.

The nodes' bounds allow for a swing across a stretch's ends, and for one stray reading. They rest on the swing that the readings show, so one that is [in step](../../meter-swings.md#what-no-reader-can-see) with both the meter and the sensors can still beat them.

| What else was tried | Result |
|---|---|
| The latest catch as the first stretch, or the one with the largest share of its nodes | A dip that the sensors hide catches a meter too deep, and the dip's end pardoned it. The catch with the highest reading counts |
| A cut at once after each catch | The repair of a fault of 4 s fell into the cut, where it reads like an old fault. If a reading has just dropped, the earlier ones now last as after any other fault |
| Nodes that are silent in both stretches draw the same in both | It passes `dead-nodes-hide-a-meters-repair`, but pardons 61 of 300 broken meters, and fails `booting-nodes-pardon-a-broken-meter` |

**Still open.** Beside 12 silent nodes of 76, a repair of 18 kW stays in doubt (`dead-nodes-hide-a-meters-repair`). Those nodes' floors and one rise come to more, and the reader cannot know that they stayed off.
Nor does a repair show if it is made while no reader runs, unless it outweighs all the rises since the catch (`repair-in-a-gap-stays-in-doubt`). The old rule saw more of those, by trusting the broken meter.
The rule shows that the gain has risen, and not that it is whole. No reading can, while the nodes are held low.

**Cost.** A repair must be larger by about twice the file's errors, and by more under a swing. After a reading drops to under the nodes, the fallback comes up to 12 s later than before, as it does for a silent meter.

**Tests.** `mending_test.go`; scripts `old-fault-pardons-a-broken-meter`, `silence-pardons-a-broken-meter` and `booting-nodes-pardon-a-broken-meter`.

**Found afterwards,** by an independent test, by a model (`input-lost-while-idle-is-pardoned`). An input that is lost while its nodes draw little is caught only once they are busy. The readings before the catch already miss them, so the other loads seem low, and the meter is pardoned when those watts move. The feed had 197 kW of 190. No fix was tried.

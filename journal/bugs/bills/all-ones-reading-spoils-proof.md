# One "no value" from a meter spoiled a limit's proof

**How it showed.** A load read 0xFFFFFFFF once, and the proof of a 150 kW limit kept a mean of 565 MW.

**Cause.** Only nodes' readings had a bound, and only in bills.

**Fix.** A load of over twice the feed makes its second unmeasured, though the rest of the draw can still show an excess. It still cuts the nodes, which is the safe side. A node's impossible reading is reported as none, and counts as unmeasured at its setting.

**Wrong guess.** Calling every node with a failed sensor unmeasured broke `dead-meter-hides-the-parts`: its other sensors still prove that it is over a limit.

**Tests.** `TestASecondWithAnImpossibleLoadIsUnmeasuredAndStillShowsAnExcess`, `TestAnImpossibleReadingIsReportedAsUnmeasured`.

# A later limit was called enforced over kept watts

**Found by** an independent test of the real programs, by a model.

**How it showed.** Sixteen hung nodes kept their settings. A limit of 90 kW that was saved 20 s ahead was enforced at once, and stayed so over settings of 107 kW.

**Cause.** A limit outside the window got no wait, on the assumption that every lease ends in 5 s.

**Fix.** If the floors and all that nodes with holds can have pass the limit, its change waits until the limit is applied and met. It is listed as pending, and can be overdue, only from when it is applied. Waiting only for nodes that are silent already would miss one that hangs later. The cost is that a program which polls such a revision waits until just before the start. The command line and the page never waited for a coming limit.

**Tests.** `TestALaterLimitThatHoldsCanBreakWaitsUntilItIsMet`; script `later-limit-enforced-over-kept-watts`.

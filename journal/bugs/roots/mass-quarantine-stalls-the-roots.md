# Thousands of quarantines stalled the roots

**Found by** an independent test at the limits, by a model.

**How it showed.** With 4,800 of 9,600 devices in quarantine under four levels of circuits, the roots applied about 135 entries a second. Under 1,000 notices a second, a sound rack's lowering was not enforced after 38 s.

**Cause.** Each entry added up the reserves of all those nodes, under each of their circuits, three times.

**Fix.** The sums are kept until a node's sums or a roster change. The simulator compares them with a recount.

**Cost.** An entry that does change a node still visits them all.

**Tests.** `TestANoticeVisitsNoNodeInQuarantine`; script `mass-quarantine-stalls-the-roots`.

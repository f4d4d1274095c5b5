# A base that nobody had used inflated the site's past

**Found by** an independent test of halls, by a model (`unjoined-hall-inflates-site-past`). A draw of 190 kW was recorded as 290.

**Cause.** Every base that no hall told of counted as unmeasured.

**Fix.** That of a hall which no cluster has joined is left out, as in `status`.

**Test.** `TestABaseCountsAsUnmeasuredOnlyOnceAClusterHasJoined`.

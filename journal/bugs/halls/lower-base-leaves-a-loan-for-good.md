# A lower base on a site in deficit left a loan for good

**Found by** an independent test of halls, by a model.

**How it showed.** The bases did not fit beside a load, and one was lowered by exactly the deficit. The site never called its ceiling enforced, and wrote 500 refused entries a second.

**Cause.** The freed base passed to the hall's loan. The entry cut that offer to the headroom of zero, but the leader's books followed only a change of the headroom.

**Fix.** After such a conversion, the books lower the offer to the committed one.

**Tests.** `TestALowerBaseEndsASitesDeficit`, and the script of this name.

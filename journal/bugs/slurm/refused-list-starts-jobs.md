# A refused list started its jobs

**Found by** an independent test of bills, by a model. A list of 2,000 new jobs and one bad line got 400, and all 2,000 ran.

**Cause.** A long list is saved in parts, and a bad line was left for the last.

**Fix.** Every line is checked before the first part. If the rest fails for another reason once a part is saved, the answer is 504, which leaves the outcome open.

**Test.** `TestNoPartOfAListWithABadLineIsSaved`; on real processes `refused-list-starts-jobs`.

# 17 sign-outs ended a person's other session

**Found by** an independent test of access, by a model (`sign-outs-end-another-session`).

**Cause.** Each person had room for 16 endings, after which the oldest were widened.

**Fix.** From format 7, endings are widened only when the whole list of 2,000 is full, and then those of the person with most. Dropping expired ones lost, since a clock that was once too fast would bring sessions back.

**Test.** `TestOnePersonsSignOutsEndNobodyElsesSession`.

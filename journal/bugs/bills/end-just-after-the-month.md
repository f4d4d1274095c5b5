# A job whose end was a month's first entry was billed whole in that month

**Found by** a model that used the product as its users would.

**Cause.** The cut came after the entry's own changes, and looked only at jobs that still ran. After an outage over midnight, the first entry can well be an end.

**Fix.** It also cuts the runs that this entry has ended.

**Test.** `TestAJobWhoseEndIsTheMonthsFirstEntryIsCutToo`; on real processes `end-just-after-the-month`.

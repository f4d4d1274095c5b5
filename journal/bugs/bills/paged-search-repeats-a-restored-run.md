# A paged search repeated a run that a restore had cut short

**Found by** an independent check of clients' records against the promises, by a model.

**How it showed.** A run that ended between two pages came twice, each time with its energy. It was seen at 9,600 nodes too.

**Cause.** A kept record had called the run ended, and a list had then revived it. While it ran it was listed first, and afterwards by that record.

**Fix.** A run that has a record keeps that one's place, whether it runs or not.

**Test.** `TestARunThatEndsBetweenTwoPagesIsListedOnce`, and the script `paged-search-repeats-a-restored-run`, which failed two runs of three before.

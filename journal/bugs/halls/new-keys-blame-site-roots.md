# A hall with new keys blamed its site's roots

**Found by** an independent test of recoveries, by a model.

**How it showed.** Its `site join` made a sound site hold two elections, and call two roots slow (`new-keys-blame-site-roots`).

**Cause.** The time with no usable ticket counted as the site's silence.

**Fix.** A hall that joins again counts from its next summary.

**Test.** `TestAHallThatJoinsAgainDoesNotBlameTheSiteForItsOldTicket`.

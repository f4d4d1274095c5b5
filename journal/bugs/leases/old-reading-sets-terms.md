# An outdated reading set a load's TTL and fallback

**Found by** a reading of the code, by a model, and then shown in the state machine.

**How it showed.** A reading that waited out an election, and was saved after a newer one, put back its own lower fallback or longer TTL. One reading with no date let older ones lower the load again.

**Cause.** Only the watts were compared by their dates, and an undated reading erased the date.

**Fix.** The terms have a date of their own, so that a meter's plain reading cannot outdate an operator's new fallback. An outdated request can only make them safer, and its answer says so. An undated one leaves both dates alone.

**A fix that failed.** Not restarting the TTL for an outdated reading. A meter whose clock is set back then counts as silent for up to a minute.

**Tests.** `TestAnOlderReadingDoesNotLoosenALoadsTerms`, `TestNewTermsCountThoughAPlainReadingOvertakesThem` and `TestAnUndatedReadingLetsNoOlderOneIn`.

**Cost.** For up to a minute after one sender has named the terms, another whose clock is behind cannot loosen them.

# A restored hall made a sound site change its leader

**Found by** an independent test of halls, by a model (`hall-restore-blames-site-roots`). The site also warned that one or two of its roots were slow.

**Cause.** The hall counted the site's silence from its own election, though it asks nothing during a recovery. The site then listens to a restore for 1.8 s before it answers, which also passed for silence.

**Fix.** The hall counts from its first summary, and a restored one allows those 1.8 s.

**Cost.** A restored hall that truly cannot hear the site's leader complains 1.8 s later.

**Test.** `TestARestoredHallDoesNotComplainOfASiteThatItHasNotAsked`.

# Old agents that keep their settings flooded the leader

**Found by** an independent test of recent fixes, by a model.

**How it showed.** With 16 stray agents of 0.4.0, the cluster went from 87 to 17,000 datagrams a second.

**Cause.** The leader answered each announcement with a probe that says to fall. An old agent ignores that flag, and answers each probe with an announcement.

**Fix.** The answer to such a probe gets no other.

**Tests.** `TestAStrayThatAnswersTheWordToFallIsNotToldAgainAtOnce`; script `old-kept-agent-floods-leader`.

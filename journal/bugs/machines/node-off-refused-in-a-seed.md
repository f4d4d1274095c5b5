# A seed's `node off` was refused for 10 s

**Found by** the simulator's seed 57014.

**How it showed.** Floors that had been found passed the cap. `node off` for a machine that was powered down was refused for 10 s after the faults had ended, and a change stayed unenforced.

**Cause.** A fault had copied that machine's announcements, and delivered the copies up to 6 s late. Each rightly counts as a sign of life for 5 s, since a root cannot tell
it from a new one. The seed's operator made one repair at a time, and so did not raise the cap meanwhile, which nothing kept it from.

**Fix.** In the simulator only: once a `node off` has been refused, its operator also goes on to the feed and the cap. The seed passes. Since the higher cap could hide a `node off` that is refused for good, a seed now fails if one is refused 10 s after the last message of that machine has arrived.

**Not done.** Believing unanswered probes over a recent announcement would free the floor of a machine that is cut off one way.

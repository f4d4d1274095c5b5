# Time throttled was wrong where a node heard late of a start or an end

**Found** by an earlier check, by a model.

**How it showed.** A job that was throttled for all of its 10 s had 4 s, since its nodes heard of it 6 s late. One that was throttled for 6 s had 4.9 s, since its nodes heard of its end 1.4 s late.

**Cause.** An agent remembered its recent draw, but not when it was throttled. So the roots added nothing at the start, and took time off in proportion at the end.

**Fix.** Each stretch of the recent draw has its share of time throttled, and the cause. The bound on the energy withheld covers the added time too.

**Test.** `TestTimeThrottledIsThatBetweenTheNotices`; `throttled-before-heard`.

**Cost.** A closed tally is 35 bytes longer. Tallies of older agents or managers are fitted as before.

# Small shares were rounded at each count

**Found by** an independent test of bills on shared nodes, by a model.

**How it showed.** 400 equal jobs paid 104.1% of their node, and 440 paid 96.7%. A pod with 0.01 CPU paid 0 J of 11.9. None had a gap.

**Cause.** A count has whole joules. What it rounded away was kept only within one question, so a steady share was rounded the same way every 2 s.

**Fix.** The leader carries the remainder from one count of a run to the next.

**Tests.** `TestATinyShareIsNotRoundedAwayAtEachCount`; on real processes `small-shares-are-rounded-each-count`.

**Left.** An election or a recount loses the remainder, which is at most half a joule. `withheld_j` is still rounded at each count.

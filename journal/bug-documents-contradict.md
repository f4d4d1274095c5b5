# The manual and the help contradicted each other

Found by a reading of the documents, by a model, which listed 29 places.

**How it showed.** `job show` answered "for a month" or "for 35 days", `--if-revision` refused after "anything", the audit checked "each" promise but no retry, and so on.

**Cause.** Each fact stood in two or three places, and changes had updated one.

**Fix.** Where the product keeps one of the two statements, the other was rewritten. Those about alerts, marks, `limit confirm` and restarting roots went with the fixes of their bugs.

**Left.** These are faults of the product, or still need a decision, so their text stays:
- a lowering, a 2 s cut and a leader's place all suffer when CPU is short;
- `reuse` breaks rarely with CPU to spare;
- a retry is applied once only while it is remembered.

**Test.** None: no test reads prose. **Cost.** None.

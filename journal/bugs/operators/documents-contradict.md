# The manual and the help contradicted each other

Found by a reading of the documents, by a model, which listed 29 places.

**How it showed.** `job show` answered "for a month" or "for 35 days", `--if-revision` refused after "anything", the audit checked "each" promise but no retry, and so on.

**Cause.** Each fact stood in two or three places, and changes had updated one.

**Fix.** Where the product keeps one of the two statements, the other was rewritten. Those about alerts, marks, `limit confirm` and restarting roots went with the fixes of their bugs.

**Three were more than wording.**
- What a shortage of CPU costs now stands once, among the assumptions. The falls and elections that it can cause are a known issue.
- `reuse` breaks rarely with CPU to spare. That is a known issue too, and the promise keeps its words.
- A retry is applied once only while the roots remember its id: for 20,000 changes, 20,000 notices or 4,096 readings. An id is any text that the caller likes, so a forgotten one
  cannot be told from a new one, and no bounded state can do more. The promise now links to those bounds, which 0.2.0 stated too. A client that sends its retry's age could be refused
  instead; that was not built, as no test has seen a retry outlast the bounds.

**Test.** None: no test reads prose. **Cost.** None.

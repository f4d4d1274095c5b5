# Sixteen small calls took the leader past 4 GB

Found by an independent test of the API at its stated limits, by a model.

**How it showed.** Calls of 300 bytes that named a million nodes took about 270 MB each (`search-eats-memory`, `circuit-name-eats-memory`).

**Cause.** Searches and the replacement of circuits' names expanded a hostlist before anything counted it, and out of turn. `why` had no count either.

**Fix.** Each counts first. A list of over 256 KiB of names is expanded in turn with other heavy work. Shorter ones are not, or heavy reads would hold up every change that names nodes.

**Test.** `TestNoReadExpandsAHostlistThatIsTooLong`.

**Cost.** A search that names over 250,000 nodes is refused, as other calls are.

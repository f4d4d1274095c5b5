# Nodes of an unannounced job waited a minute for watts that nobody used

**Found by** an independent test of reuse, by a model.

**How it showed.** 256 `bmc` nodes idled under a cap 4.8 kW above their floors. A job started unannounced on 16, and some stayed at their floors for up to 70 s (`unannounced-job-waits-a-minute`).

**Cause.** So tight a machine cannot afford a probe on every idle node, so each waited 24 to 70 s, by its place. Neighbours had nearly the same wait, and one that rose did not hasten the others.

**Fix.** Each probes once in 48 s, and neighbours' turns are 14 s apart. Once one has risen, all the enclave's idle nodes probe.

**Test:** `TestAnUnannouncedJobIsFoundOnATightSlowMachine`.

A job of one node can still wait for its whole turn. The promise's allowance covers that.

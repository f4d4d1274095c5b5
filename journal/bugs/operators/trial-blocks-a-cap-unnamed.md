# Nothing names the trial for which a cap waits

**Found by** an independent test of trials, by a model. **Open;** no fix has been tried.

**How it shows.** `status` blames the managers, and `why` blames priorities (`trial-blocks-a-cap-unnamed`).

**Likely cause.** `ledgerStanding` returns a plain `Over`, and `why` looks at the trial last.

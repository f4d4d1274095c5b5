# A test held a job with dips down for good

**Found by** an independent test of recent fixes, by a model.

**How it showed.** A job dipped for 0.2 s in every 0.5 s. Its nodes' tests were never decided, and held them at 1.4 kW.

**Cause.** Each dip began the 0.25 s at a setting anew.

**Fix.** Dips that are shorter than the device's delays are left out.

**Cost.** None. A load that dips within every window of a slow sensor still never reads at its setting, and so decides no test.

**Tests.** `TestASoundPartPassesThoughItsLoadDipsOrItsStepIsSmall`; script `job-with-dips-is-held-by-a-test-for-good`.

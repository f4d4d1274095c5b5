# A test held a job with dips down for good

**Found by** an independent test of recent fixes, by a model.

**How it showed.** A job dipped for 0.2 s in every 0.5 s. Its nodes' tests were never decided, and held them at 1.4 kW.

**Cause.** Each dip began the 0.25 s at a setting anew.

**Fix.** Dips that are shorter than the device's delays are left out.

**It came back.** A load that dips within every window of a slow sensor never reads at its setting, so behind a BMC it was still held for good. On `inband`, so was one node of eight in one run.
A rule that passed such means would also have to pass loads that move by themselves. So the test stays undecided, and the hold is bounded: after about a minute the manager lets the job go. It tries again after 2 minutes, then 4 and so on, and at once for the next job.

**Cost.** Such a job is held for about three of its first 15 minutes, and hardly at all after that. A quarantine's test has no pause.

**Tests.** `TestASoundPartPassesThoughItsLoadDipsOrItsStepIsSmall` and `TestATestLetsAJobGoThatCannotDecideIt`; script `job-with-dips-is-held-by-a-test-for-good`, also with `DEVICE=bmc`.

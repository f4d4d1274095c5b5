# Plain jobs that start or step in turn break `reuse` on `bmc` (open)

**Found by** an independent test of the fixes to sharing, by a model.

**How it showed.** Sixteen unannounced jobs of 1.5 kW a node start 2 s apart, and a low job goes short for over 30 s (`light-unannounced-jobs-hold-each-other-high`). Three announced ones that step up 3 s apart break it too (`plain-steps-in-turn-break-reuse`). 0.4.0 passes both.

**Cause.** A light node that has just woken is held high while any other such node is pinned, in case they are one parallel job. So each start held the earlier jobs. The second script was not traced.

**Fix.** Only in part: the hold lasts a short time from the first wake in a quiet enclave. Of 48 simulated runs, 6 now break where 44 did. On real processes all three still break, and misplace 5.5% where they misplaced 8. Taking the hold out passed two of three, but starves unannounced parallel jobs again, which is worse.

The same test drew 295 workloads. 0.4.0 broke `reuse` in 13 under its own audit, which does not see a starved parallel job, and lost 5.1% of the work. This version, before that partial fix, broke it in 32 and lost 2.7%.

**Test.** `TestLightJobsThatStartInTurnDoNotHoldEachOtherHigh`. Both scripts are expected to fail.

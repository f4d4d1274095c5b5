# An unannounced parallel job on slow devices waited half a minute

**Found by** simulated runs for [the redesign of room](room-for-jobs-that-do-not-wait.md).

**How it showed.** 32 idle `bmc` nodes start a parallel job with no notice. It stayed under a third of its watts for 20 s and more (`unannounced-slow-parallel-job-waits`).

**Cause.** Only some idle nodes have a cushion, so the job's nodes were found seconds apart. The first got their watts, waited for the rest, read low, and were cut before the rest had any.

**Fix.** `estimate/waking.go`. Once an idle node wakes, all idle nodes of the enclave get 5% of their range for 2 s. Nodes that have just woken and draw little keep their first watts while another is still pinned.

| Variant | Parallel starts that break `reuse`, of 8 | Other outcome |
|---|---|---|
| Neither | 8 | |
| Only the hold | 5 | |
| Both | 1 | |
| Both, holding nodes whatever they draw | 0 | 7 more of 8 plain starts broke it |
| Both, with 3% and a hold only under 10% of the range | 3 | |

**Cost.** Plain unannounced starts on `bmc` misplace about 0.3 points more.

**Test:** `TestAnUnannouncedSlowJobIsNotCutWhileItWaitsForItsOtherNodes`.

# A late status cut a job's run in two

**Found by** an independent test of the clients, by a model.

**How it showed.** A kubelet reported one pod's end 2 s late. The job's run was cut, and 0.7 s of a pod that ran throughout was in no record.

**Cause.** Changes within a second share one date. The pods that already ran were among them, so the job seemed to have no node at the period's start.

**Fix.** Those pods are a step of their own.

**Tests.** `TestPodsThatRanBeforeAPeriodAreDatedFromItsStart`; on real processes `late-status-splits-a-run`.

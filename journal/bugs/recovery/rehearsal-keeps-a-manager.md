# One answer from a rehearsal shut a manager out

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** A manager with its first cluster file and no cache asked a retired root, on which a restore was being rehearsed. It never followed the live roots again, and all nodes stayed at their floors (`faults/recovery/rehearsal-keeps-a-manager.sh`).

**Cause.** [An earlier fix](replaced-roots-take-nodes-back.md) keeps each new epoch on disk, and the rehearsal answered before the live roots had told their list.

**Fix.** A new epoch is on trial for a second. If its leader has answered only then, and is not among today's roots, the manager goes back to what it remembered before.

**What lost.** Keeping an epoch only after 25 answers let a manager go back to replaced roots in that time, which two tests forbid.

**Later.** A manager that reached only the rehearsal for over a second still kept its epoch (`faults/recovery/rehearsal-alone-keeps-a-manager.sh`). The trial has given way to [a rule with no time limit](../../roots-directory.md).

**Tests.** `TestOneAnswerFromARemovedRootDoesNotShutOutTheLiveOnes`.

# Old and new roots misread each other, and an upgrade stuck

**Found by** an independent test of upgrades from 0.3.0, by a model.

**How it showed.** A replaced root blocked the upgrade (`faults/roots/replaced-root-blocks-upgrade.sh`), or lost running jobs' energy (`faults/bills/replaced-root-loses-running-bills.sh`). A restarted old root blocked going back (`faults/roots/last-old-root-blocks-going-back.sh`).

**Cause.** The cursor that asks a new root how it stands asks 0.3.0 for its running jobs. And a root was asked for those only once, even if it was still old then.

**Fix.** While its log has format 3, a root answers that cursor as 0.3.0 does, and is itself asked with an ordinary one. It is asked for its running jobs once it has switched.

**What lost.** Asking for the running jobs at every poll would have an old root check its whole file each time.

**Cost.** A root of 0.4.0 cannot poll a newer one while the log still has format 3.

**Tests.** `TestARootOfFormat3IsUnderstoodAndAskedAgainOnceItIsNew` and `TestARootOfFormat3GetsTheRunningJobsThatItAsksFor`.

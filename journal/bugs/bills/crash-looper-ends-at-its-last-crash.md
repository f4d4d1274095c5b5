# A pod that waited to be restarted ended at its last crash

**Found by** an independent test of the connectors, by a model.

**How it showed.** A pod with 7 of a node's 8 GPUs waited in `CrashLoopBackOff` for 40 s, and was deleted. Its neighbour paid for those 40 s. A pod that was evicted while no connector ran counted as never started.

**Cause.** The connector took the last container's end for the pod's, and a pod with no container's dates for one that had not run.

**Fix.** A container's end dates its pod only if all containers have finished, and none would have been restarted. Otherwise the pod lasts until it was last seen, or until its deletion or eviction if that is later. A container that the kubelet has lost shows that its pod ran.

**Tests.** `TestAPodDoesNotEndAtItsLastCrash`; on real processes `crash-looper-ends-at-its-last-crash` and `evicted-pod-is-not-billed`.

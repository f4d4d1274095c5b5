# Pods ran before their guard

**Found by** a reading of the manual, by a model. It was a known issue with no script.

**How it showed.** A node whose guard runs as a DaemonSet rebooted. Its kubelet started a job first, and the draw passed an enforced 5.4 kW by 1.7 kW until the guard ran.

**Cause.** A silent node counted at its last setting. That is right only if something keeps jobs waiting at boot, as the package's unit does.

**Fix.** A guard sees that it runs in a pod, and says so in its data sheet. Such a machine counts at all that it can draw once it has been silent for a lease, and after `node on` or a removal. Its next confirmed limit ends that.

A taint was no option: a kubelet restarts the pods that are bound to its node, whatever the scheduler would do.

**Cost.** A silent node of this kind takes its whole range from the others, beside the setting that its hold keeps. So does one whose pod is replaced slowly.

**A quick boot.** The roots wait for a lease, so that a takeover cuts nobody, and a machine that was back in 2 s still passed the cap. Having its manager make room sooner [caused two new bugs](blip-floors-daemonset-nodes.md), and was undone.

**Still open.** A machine that starts a job before those cuts have settled passes the cap (`pods-run-before-a-silence-shows` and `pods-run-at-once-after-a-quick-boot`), and so does one that boots within 10 s while its manager fails. A reboot gives no notice and a cut takes time, so only room that is kept at all times could prevent that, and the cap could then lend nothing of such a node's range.

**Tests.** `TestRoomIsMadeForAnUngatedNodeThatMayBeBooting` and `TestRoomIsMadeOnceForASilentUngatedNode`; scripts `pods-run-before-their-guard` and `pods-run-soon-after-a-lease`.

**An election delays the room too** (`election-delays-room-for-a-boot`, by an independent test, by a model). The silence is timed in the leader's memory, so a new leader waits a whole lease again, and room came after 5.3 to 6.9 s. No fix was tried.

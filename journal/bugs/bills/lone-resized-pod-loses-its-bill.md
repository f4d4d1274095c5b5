# A resize that could change no bill left a gap

**Found by** an independent test of these fixes, by a model, before they were released.

**How it showed.** A pod with all of a node's GPUs had its CPUs changed while no connector ran. Half of its energy became a gap.

**Cause.** The time before any unseen resize was unsure.

**Fix.** It is so only if the CPUs changed, the pod has no GPU, and another job had a pod on its node.

**Tests.** `TestAPodsShareBeforeAnUnseenResizeIsUnsure`; on real processes `lone-resized-pod-loses-its-bill`.

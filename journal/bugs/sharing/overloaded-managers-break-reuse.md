# Managers that lack CPU break `reuse` (open)

**Found by** runs of the lab's large days, by a model.

**How it shows.** One manager for 9,600 nodes leaves the machine short for over 20 s (`one-manager-breaks-reuse`). 250,000 nodes on 32 cores do so too, and have lost leases (`full-machine`). [The figures](../../real-figures.md) have the runs.

**Cause.** A manager that falls behind sets a [pace](../../../docs/dev/architecture.md#overload), and watts then move more slowly.

**Why it is open.** No cure is known but a cheaper manager or more cores, and none was tried after 0.4.0.

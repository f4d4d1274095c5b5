# Lessons: roots, their disks and their elections

- **Nothing on a machine can show that the machine was not rolled back.** Only the other roots can, so [no root admits itself](machine-rolled-back.md).
- **Who votes must not come from a file or an address.** A [shorter list](root-count-differs.md) and a [returning machine](replaced-root-returns.md) each made two majorities.
- **A change that takes two entries must be finished by the leader, not by its caller.** [A retry removed another root](root-change-retried.md).
- **A storage library recovers in silence.** Bbolt [falls back one write](meta-page-rollback.md), [follows damaged pages](branch-page-loop.md), and [syncs a deleted file](data-unlinked.md).
- **An answer shows only that a process runs, and silence shows nothing.** `root replace` believed both ([1](replace-last-copy.md), [2](replace-running-root.md)).
- **Faults above TCP miss TCP's own timeouts.** Roots 150 ms apart [could not connect](roots-far-apart.md), though the lab and the simulator passed.
- **Hiding a stall has a price.** Heartbeats from a second goroutine stopped needless elections, and made a hung leader last [1.8 s in place of 0.2](work-delays-heartbeats.md).

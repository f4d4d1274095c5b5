# Lessons: roots, their disks and their elections

- **Nothing on a machine can show that the machine was not rolled back.** Only the other roots can, so [no root admits itself](machine-rolled-back.md).
- **Who votes must not come from a file or an address.** A [shorter list](root-count-differs.md) and a [returning machine](replaced-root-returns.md) each made two majorities.
- **A change that takes two entries must be finished by the leader, not by its caller.** [A retry removed another root](root-change-retried.md).
- **A storage library recovers in silence.** Bbolt [falls back one write](meta-page-rollback.md), [follows damaged pages](branch-page-loop.md), and [syncs a deleted file](data-unlinked.md).
- **An answer shows only that a process runs, and silence shows nothing.** `root replace` believed both ([1](replace-last-copy.md), [2](replace-running-root.md)).
- **Faults above TCP miss TCP's own timeouts.** Roots 150 ms apart [could not connect](roots-far-apart.md), though the lab and the simulator passed.
- **Hiding a stall has a price.** Heartbeats from a second goroutine stopped needless elections, and made a hung leader last [1.8 s in place of 0.2](work-delays-heartbeats.md).

## All entries

- [A root that went back to its unit took itself for rebooted](back-to-the-unit-floors-all-nodes.md)
- [A damaged page killed its root at every start](branch-page-loop.md)
- [A bug in the bills would have stopped every root](bug-in-the-book-stops-all-roots.md)
- [`can-stop` said yes just after another root had gone silent](can-stop-counts-a-silent-root.md)
- [A root panics when a voter leaves while clocks are wrong](clock-verdict-outlives-voters.md)
- [The roots answered nothing for 8 s while a large machine started](cold-start-silences-the-roots.md)
- [Roots saved changes to files that had no name](data-unlinked.md)
- [One call of dates stalled every root](dated-runs-stall-roots.md)
- [A leader that heard no agent stayed](deaf-leader-stays.md)
- [The leader read an enclave's members while an entry changed them](detached-books-share-members.md)
- [With distant roots, one death dropped most leases](distant-roots-and-a-kill.md)
- [A dead name server kept restarted roots out](dns-first-down.md)
- [An edit of the cluster file lost a list, or went unseen](edits-of-the-cluster-file.md)
- [Encoding a curve wrote to it](encoding-writes-to-a-shared-curve.md)
- [A retry after a failed sync could damage `root.db`](failed-sync.md)
- [The history missed a fall during an election](fall-during-election.md)
- [`root list` called a distant root missing](far-root-listed-missing.md)
- [Floods of notices delay a lowering by up to a second (open)](floods-delay-lowerings.md)
- [A root with another cluster's data was called missing](foreign-root-misnamed.md)
- [One foreign root kept three sound ones waiting](foreign-root-worse-than-a-dead-one.md)
- [A cluster of four roots could not change its keys](four-roots-cannot-change-keys.md)
- [A full ext4 took the log's reserved blocks](full-ext4-frees-the-reserve.md)
- [Going back to 0.3.0 left kept settings above the cap](going-back-leaves-kept-settings.md)
- [Going back to 0.3.0 passed the cap, or could not start](going-back-needs-two-steps.md)
- [One hold under an old manager floored its enclave](hold-under-old-manager-floors-enclave.md)
- [Nothing said that a joining root's disk was full](joining-roots-full-disk-goes-unsaid.md)
- [`keep` on old agents held up later floors](keep-on-old-agents-blocks-floors.md)
- [The cap could not be lowered from a machine that reached only the followers](leader-out-of-reach.md)
- [`root list` counts the roots of an edited file](list-counts-the-file.md)
- [A log that nobody read stopped the leader's answers](log-stalls.md)
- [One machine that was rolled back lost a saved lowering](machine-rolled-back.md)
- [A flipped bit took a disk back one write](meta-page-rollback.md)
- [Machines behind NAT lost some of their roots](mixed-addresses-floor-nodes.md)
- [A lagging root was sent ten times what it lacked](narrow-catch-up.md)
- [A cluster with new keys passed for a rehearsal](new-keys-pass-for-a-rehearsal.md)
- [Charging `node on` for waiting jobs made it fail](node-on-is-charged-too-little.md)
- [A script counted a note as a lost change](note-counted-as-a-lost-change.md)
- [A root from an old image refused all the others](old-image-blocks-power-on.md)
- [An old root that could not read the log was listed as recovering](old-root-is-listed-as-recovering.md)
- [0.4.0 opened data that had switched to format 5](old-root-opens-switched-data.md)
- [One root's full disk held up all jobs for five minutes](one-low-disk-holds-up-jobs.md)
- [A root's other address crashed a client, or listed it twice](other-addresses-confuse-clients.md)
- [The first entry after a long outage held up the heartbeats](outage-is-long-work.md)
- [A paused leader forgot which clock was wrong](pause-taken-for-set-clock.md)
- [An old root that hung through the switch panicked](paused-old-root-crashes-after-switch.md)
- [A refusal's text differed between roots](refusal-differs-between-roots.md)
- [A removed root accepted a loss for its fork](removed-root-outvotes-later-disk.md)
- [A removed root goes on waiting](removed-root-waits.md)
- [`root replace` set aside the last copy of a change](replace-last-copy.md)
- [`root replace` refused the step that the manual gives](replace-refuses-an-empty-root.md)
- [`root replace` renamed the file of a running root](replace-running-root.md)
- [A root that had been replaced came back and made a second majority](replaced-root-returns.md)
- [`/restartz` passed the only link between two followers](restartz-misses-cut-followers.md)
- [Restored roots told nobody their list](restored-roots-stop-telling-their-list.md)
- [A change of the roots cut off machines that know them by other addresses](root-change-drops-other-addresses.md)
- [A retry removed another root, and a saved change could stay undone](root-change-retried.md)
- [Roots that disagreed about their number](root-count-differs.md)
- [Behind NAT, `root list` called a waiting root missing](root-list-behind-nat-misses-waiting-roots.md)
- [After a root moved, the others could not pass calls to it](root-moved.md)
- [Roots over 125 ms apart could not connect](roots-far-apart.md)
- [Roots that moved back stranded the agents](roots-moved-back-strand-agents.md)
- [Roots shared one mark, or had one that they could not write](shared-mark.md)
- [A root that was shut out passed for a follower](shut-out-root-passes-for-a-follower.md)
- [Slow disks deposed the leader](slow-disks-depose-the-leader.md)
- [One slow disk kept elections from ending](slow-voter-no-leader.md)
- [Roots took sound peers for a fork](sound-peers-taken-for-a-fork.md)
- [Adding up each second filled the leader's loop](spanning-circuits-shut-out-a-lowering.md)
- [A root advised `--without` during a plain restart](ticket-brings-wrong-advice.md)
- [Two empty roots of four waited, where one empty and one dead went on](two-empty-roots-of-four-wait.md)
- [Withdrawn roots outvoted the only later disks](withdrawn-roots-outvote-later-disks.md)
- [`--without` did nothing for a root that ran with another cluster's disk](without-foreign-root.md)
- [The leader's other work cost it the lead, and nodes their leases](work-delays-heartbeats.md)
- [Thousands of quarantines stalled the roots](mass-quarantine-stalls-the-roots.md)

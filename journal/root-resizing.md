# Adding and removing roots while the cluster runs

**Problem.** The number of roots changed only by a restore. Going from three to five took 27 commands, and put every node at its floor for 18 s.
Raft can change its voters, but our roots also survive [old and empty disks](root-recovery.md), and every rule for those counted a fixed set.

## When a change holds

Only the last option in each of these tables was built.

| Option | Why not |
|---|---|
| The library's changes, which hold once they are applied | They are safe only if a replica remembers how far its log was committed. Ours start again from their snapshots, so one could campaign under a set that is several changes old |
| Joint consensus | A leader resets a restarted follower by removing and adding it, which panics in a joint configuration |
| **An ordinary entry that holds once a log has it, one voter at a time** | Chosen. The library is told after each append. The entry, and a prefix of the snapshot, are opaque to the store |

The reset needed a change too. With four voters, removing one for a moment makes two a majority. A voter that holds nothing now stands in meanwhile.

## Whom a rebooted root waits for

It compares its log with those of all the others, but its own list of them may be old. So every hello carries the sender's membership, and a root goes by that of the longest log.
That may be uncommitted, or a step behind. Three stories lost a change on paper, and each became a rule with a test.

| Story | Rule |
|---|---|
| A change is on roots 1, 2 and the new 5. Roots 1 and 2 are rolled back, and 3 and 4 have not heard that 5 votes | A root is *joining*, and awaited, before it votes |
| Root 3 is down while 4 and 5 are added. Then 1 and 2 are rolled back, and the three agree that they are all | Every voter has saved a root before that root votes. So a dead root must be removed first |
| X's removal is uncommitted, and only X has a good copy of a change before it | A root is *leaving*, and awaited, until that is committed. It may still lead |

Awaiting a root from the moment of `root add` would let one that never starts block the return from a power cut. So it is only *invited* until it has caught up.

**What is left.** A root that was removed while it was down still believes in the old set. If it is started again, it counts as one more machine that was rolled back.
The command says to delete its data.

## Who learns the list, and how

| Option | Why not |
|---|---|
| Rewrite each machine's cluster file | The units cannot write it, and a site's tools would put the old one back |
| Carry the list in grants | Bytes on the busiest path, for something that changes once a year |
| The leader pushes it | A cluster that a restore has replaced could put itself back on an agent's list |
| **Each heartbeat, announcement and API call names the list that its sender has, and a listed root answers with a later one** | Chosen. Agents announce seldom, so the leader asks them to before a new root votes |

The cluster file's addresses stay in use beside the learned ones, since a restore from that file puts roots there again.

`init` used to discard the CA's key, so no certificate could name a new host. Keeping the key on the roots would need no step from the operator, but whoever broke into a root could then
pose as any site to browsers that trust the CA. It stays in the directory where `init` ran.

## What went wrong

- An empty root takes the word of a cluster whose roots have changed, since its own file lists today's. Two of the first 80 seeds then replayed hellos from before any change.
  The root was admitted on those, kept its file's number of roots, and was foreign for good. A report now keeps the founders that came with it.
- I meant to keep refusing a start whose file lists another number of roots than the disk. But that is just what a root finds which was down during a removal. The disk now wins.

## Evidence

1,600 seeds of the replica alone passed, with 39,638 changes of the voters. `three-to-five-and-back` ran once at 9,600 nodes, on a host with a load of about 100, while the cap kept changing.
None of 33 looks at all devices found a node at its floor, and none of 27 changes was lost. `root add` took 70 to 90 ms, and `root remove` 240 to 410 ms.

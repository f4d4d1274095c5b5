# A root that returns with an old or empty disk

**Problem.** Raft is safe only if no replica forgets a vote or an acknowledgement, and a root cannot tell that its disk is an old
copy. With five roots, B votes for C, restarts empty and helps the old leader to commit; C then wins on B's vote and overwrites the
change (`TestForgottenVote`). etcd's raft also panics when a heartbeat names a commit beyond a follower's shrunken log.

## Options

The first three were thought through and not built.

| mapping onto raft | why not |
|---|---|
| A new member id for each run, joining as a learner | Two logged configuration changes for each restart, and after a power cut no member is left to commit them. |
| Fixed ids, with untrusted replicas' answers filtered out | A leader sends the log only as answers come back, so a filtered replica never catches up. "Or all replicas" would need a second way of counting inside raft. |
| Recovery from a majority's reports alone | It falls to the forgotten vote unless every vote and acknowledgement carries the runs that its sender knows, and those need an order that a lost disk cannot supply. |
| **Fixed ids; a run stays outside raft until it has a term and a bar** | Chosen. |

A run need not *hold* what its predecessors acknowledged. It is enough that it votes as if it did. So recovery only has to learn a log
position, the bar, and raft's quorums stay as they are. `recovery.go` gives the two ways to learn it and why each is safe. A returning
root can so help to elect a leader a few round trips after it starts, even while a snapshot is still on its way. No vote is stored at all.

## What went wrong

The first version (`08f596d`) never lost a change, but stuck for good at seed 53, and at six more of the first 2,000. After a
comparison of logs the bar was an entry that one replica alone held, which then lost it. Replicas also reported their bars as their
logs, so the bar outlived every run that had taken it. Reports now give the real log, and a later comparison may lower a bar.

## Evidence

`9c929a6` passed 60,000 seeds, half with 3 replicas and half with 5: 7.1 million changes, 6.6 million reads, 262,000 leaders and 505,000
restored snapshots. A seed has loss, duplication, long delays, one-way cuts, pauses, stopped clocks, stalled disks, lost unsynced writes,
power cuts and a minority of old or empty disks, some lost just after a vote. Then it heals and demands progress.

Each rule was then removed from `f9be867`, and the scripts and 2,000 seeds were run.

| rule removed | scripts that fail | first failing seed |
|---|---|---|
| a root distrusts its own disk | 2 | 1 |
| admission waits for the commit | `TestForgottenVote` | raft panics |
| no vote for a log below the bar | 2 | 5 |
| no campaign from below the bar | none | 14 |
| admission brings a term | `TestEmptyReplicaFollowsNoDeposedLeader` | none |
| reports name the same runs | `TestReportsMustNameTheSameRuns` | none |
| reports name this run | none | 92 |
| messages to an earlier run are dropped | none | raft panics |
| messages from another run are dropped | none | raft panics |
| the leader forgets a restarted follower's progress | 1 | raft panics |
| promises wait for the sync | 1 | 50 |
| a bar can be lowered | `TestBarThatNoLogReachesIsLowered` | 771 |
| an admission is for one run | none | none (1604 in an earlier form of the test) |
| no vote in the term in which a run starts | none | none |
| raft is drained before switching runs | none | none |

Two rules that the argument needs never showed in the seeds, and got their scripts for that reason. The last two are overlapped by
the checks on runs, and I could write no script that needs them; they stay because the argument is simpler with them.

## Losing most disks

At first a cluster with a majority of disks empty went on from the best log left, so that all roots together always made progress.
With every disk empty and `--create` left on, it started again from the cluster file. Both could undo a saved lowering without a word,
and nodes at their floors cost less than a tripped breaker. Now the first needs `--accept-loss`, and `--create` serves once.

The first try counted disks with an empty log as lost, and stuck at seeds 457 and 1179: a root that had been admitted but had got no
entry since the creation looked wiped. Counting only disks with no term passed 6,000 seeds. A root that was never admitted still
looks wiped, so just after a creation the loss of a minority can need `--accept-loss` too.

On real processes, a survivor that had missed a lowering and an election came back with the first day's cap, as feared, and the manager
ignored it for its lower fence. A backup and a restore cured that. Starting a new epoch by itself would be better, and is not built.

Of these ways to make `--create` serve once, only the last was built.

| way | why not |
|---|---|
| Refuse it when the root has data | It does not help if the first restart is the one with empty disks, and it turns a power cut into an outage. |
| Ask the nodes for their last fence | They forget it in the same power cut. |
| **A note beside the roots' keys** | Chosen. It is lost only with the keys, and then an operator is at work anyway. |

## Limits

- A root that is admitted by comparing logs takes the longest log as its bar. If that log's only holder dies within the next round
  trip, the root votes for no one until the holder is back or another leader is elected.
- Old copies of a majority of disks cannot be told from good ones.
- Runs of one id must not overlap in time.

## Read against raft v3.7.0's source

| assumed | found |
|---|---|
| `Match` can be lowered | Only by removing the peer. `ApplyConfChange` works without a log entry, and calls `maybeCommit` in between, with one voter fewer. That is safe for odd sizes only, so even ones are refused. |
| the election timeout can be seeded | No: it is read from `crypto/rand`. Only `tickElection` uses it, so followers are never ticked. |
| sends come in a fixed order | Yes: `campaign` and `ProgressTracker.Visit` sort the ids. `TestSeedReplays` compares transcripts. |
| a stored vote must name a member | No: `loadState` takes any id. |
| with `AsyncStorageWrites`, durability is told only through `Responses` | Yes: votes and acknowledgements, a leader's own too. `MsgStorageAppendResp` only trims memory and allows applying, so it can be given early. |
| a leader can be told to step down | No. A new `RawNode` is made on the same storage. |
| a proposal is never dropped silently | `Step` returns an error at `MaxUncommittedEntriesSize`; the leader then resigns. |
| a read is confirmed only by answers sent after it | Yes: heartbeats carry a count of reads, which is reset with each term. |

## A root that missed the creation

Waiting for an operator when most disks are blank made 3 of 200,000 simulator seeds stop for good (98880, 183580, 184784). In each, one root had died
before it wrote anything, the other two created the cluster, and one of those then lost its disk. The two blank disks cannot be told from two lost ones.
So a cluster now exists only once every disk holds an entry, and until then `--create` still counts and no root shows as trusted. The first try left that last
part out, and the replica's own seed 995 found a trusted majority that committed nothing.

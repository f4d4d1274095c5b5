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

So a run that cannot rely on its disk learns a log position, the bar, from a leader or from all the others, and raft's quorums stay as
they are. `recovery.go` and `comparison.go` say why each way is safe. No vote is stored at all. [root-marks](root-marks.md) is about
telling which disks need this, and [root-loss](root-loss.md) about losing most of them.

## What went wrong

The first version (`08f596d`) never lost a change, but stuck for good at seed 53, and at six more of the first 2,000. After a
comparison of logs the bar was an entry that one replica alone held, which then lost it. Replicas also reported their bars as their
logs, so the bar outlived every run that had taken it. Reports now give the real log, and a later comparison may lower a bar.

`32c9820` passed 60,000 seeds and still had these faults, which scripts found. The seeds never used `--without`, never ended with a
full disk, and demanded progress only of roots that were already trusted.

| fault in `32c9820` | how often | now |
|---|---|---|
| An empty root voted, for any log that reached its bar. | always | A lost disk votes only once its own log reaches the bar. Whole disks are a majority, so none is needed sooner. |
| A disk with a term counted as good, so two disks lost in turn undid a saved change. | always | The file says whether it has caught up. Counting disks with a log would have missed one with half a log. |
| With `--without C`, an empty root forgot its vote for a paused C. | 20 of 20: 10 stale reads, 10 panics | A lost disk does not use the option. |
| A leader with a full disk reported entries that were only in its memory, and nobody who could lead reached that bar. | 40 of 40 stuck | Reports give what is saved or committed. |
| The bar's only holder died within 200 ms. I had written "within the next round trip". | 50 of 50 stuck at 1 ms, 5 at 200 ms | A vouched disk drops its bar after a second with no leader. |

Two other cures for `--without` were thought through and not built. The others could first move to a far higher term, as a promise to
ignore C; that would also cover an old copy with no mark, at the price of a second round and an election. Or C could be made foreign,
and then it could not come back.

## Evidence

`c97be50` passed 30,000 seeds, half with 3 replicas and half with 5: 9.1 million changes, 9.0 million reads, 133,000 leaders and 526,000
restored snapshots. A seed has loss, duplication, long delays, replays from dead runs, one-way cuts, pauses, stopped clocks, stalled and
full disks, lost unsynced writes and marks, power cuts, `--without`, and a minority of old or empty disks, some lost just after a vote. Then
it heals and demands progress, from the intact disks alone if they are a majority.

Each of the 37 rules in `cmd/simulate/rules_consensus.go` fails a test when it is removed:

    go run ./cmd/simulate removals --only 'root/consensus|root/rootd'

At the first try four did not. One was `TestReportsMustNameTheSameRuns`, whose empty root no longer voted, so that the script passed for
the wrong reason. It now uses an old disk with no mark. The other three got scripts.

## Creating once

With every disk empty and `--create` left on, an early version started again from the cluster file, and undid a saved lowering.
Of these ways to make `--create` serve once, only the last was built.

| way | why not |
|---|---|
| Refuse it when the root has data | It does not help if the first restart is the one with empty disks, and it turns a power cut into an outage. |
| Ask the nodes for their last fence | They forget it in the same power cut. |
| **A note beside the roots' keys** | Chosen. It is lost only with the keys, and then an operator is at work anyway. |

## A root that missed the creation

Waiting for an operator when most disks are blank made 3 of 200,000 simulator seeds stop for good (98880, 183580, 184784). In each, one root had died
before it wrote anything, the other two created the cluster, and one of those then lost its disk. The two blank disks cannot be told from two lost ones.
So a cluster now exists only once every disk is whole, and until then `--create` still counts and no root shows as trusted. The first try left that last
part out, and the replica's own seed 995 found a trusted majority that committed nothing.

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
| a candidate's own vote is saved before it leads | No. The others' votes alone can elect it: see [root-marks](root-marks.md#what-went-wrong). |

## Details beyond the manual

After a restore or an accepted loss:

- A new epoch starts. Its number is the time by most roots' clocks, or else above the backup's. If an earlier one lies in the future, managers and agents follow the new one once that has been silent for 6 s.

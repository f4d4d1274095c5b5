# Changing the log's rules during a rolling upgrade

## The problem

A root of format 2 skips the fields that it does not know. If newer roots set watts aside for an overdraw and it did not, they would
accept different raises from the same log, and nothing would show it.

## Options

All were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| A new protocol number between roots, as for format 2 | The roots split in two, and leases are lost when the majority changes sides |
| An operator's command that ends the upgrade | One more step to forget, and the cap is unguarded until then |
| An entry that raises the format | A new cluster would begin under the old rules, and the entry must be unreadable to old roots anyway |
| Every entry carries the newest format that all roots have named (chosen) | Entries had that number already. The first of a new format switches every replica at one place |

Roots name their format at the end of their hellos, which an older reader skips. So a root that is down holds the switch up until it returns, upgraded.

## An older root that comes back

It never looks at an entry's number, so a byte after the entry makes it stop. That is a panic, so the data file takes the new number too, and is refused in words.
Only an older root on an empty disk still gets as far as the entry.

Three real roots were upgraded one at a time under older managers and agents, with 16 devices held, and one was taken back and forth. The cap was enforced
once the third had restarted, and its file was then refused by the older program and left unchanged.

## A mixed cluster on real processes

128 `inband` nodes in 16 agents, 3 managers, 3 roots and 9 circuits were upgraded one process at a time, with jobs starting and ending. Six times in each run a manager and then the leader were killed,
and the cap was lowered and raised. The device files were read about every 11 ms.

| Order | Leases that ran out | Least lease left | Over a limit | Draw while mixed, of the cap | Jobs with no energy |
|---|---|---|---|---|---|
| Roots, managers, agents | 0 | 1.5 s | never | 95 to 97% | 0 of 62 |
| Agents, managers, roots | 0 | 1.7 s | never | down to 88% | 24 of 64 |

Backups were in format 2 until the last root was upgraded, and in format 3 two seconds later. Every job kept its record. In the second order, jobs that ran under new agents and ended before the
manager and the leader were new say that nothing was measured; those that ran on were counted afterwards, from the agents' readings.

## Every order, as a test

That run was by hand, and kernels, patch offers, guards and new entries came after it. `TestAnUpgradeIsRolling` now builds 541ef50 from the history. With `-soak-upgrade`
it upgrades 768 `inband` nodes in 104 circuits, under a ramp, in all six orders and one shuffled. After each process it kills and pauses the leader and the busiest manager,
kills an agent, and lowers and raises the cap and a row with each version's command. The devices are read about every 50 ms.

| In 707 steps, on a shared host with a load of 25 to 60 | |
|---|---|
| Leases that ran out, or a busy node at its floor | 0 |
| Least lease left | 1.49 s |
| Settings over the cap or a circuit | never |
| Short jobs with no energy, of 101 | 0 if the agents go last, and otherwise 13 to 46 |

I expected patch offers to break, and nothing did. A second run, after agents had been given huge pages, lost leases at 3 of its 70 kills of an agent, for 1 to 4 s. The counts suggest that the whole
restarted process stood still, and all that it did between its first log line and its loop was to tidy its memory. That now runs beside the loop, and a third run lost nothing.
The cause is not proven: in 441 kills that were meant to repeat it no lease was lost, and the tidying, timed in 172 starts, took 0.15 s at most.

In CI a floor drop is excused if the test itself was held up or the step took over 1.4 s, since a starved host loses leases in any version.

Processes cannot show that two versions' states drift apart, so that was checked apart. Each version's simulator wrote the logs of its storms, with the newer held to format 2, and both versions replayed them.
All 888,000 entries gave the same results and the same snapshots. The one exception is the wording of a refusal, for a `node set` that sets nothing.

The test did show a fault that is no matter of versions: a root that is killed soon after agents have restarted lacks their last runs' tallies, and shows a running job with a longer gap while it leads.

## Where format 1's rules live

Fourteen live rules had a branch for format 1.

| Option | Lines | Outcome |
|---|---|---|
| A package with its own copy of that version's state machine, which ends in a present snapshot | 1,582 at 32c9820, and by estimate 1,000 once trimmed | Weighed, not built. A root of 541ef50 can hold a snapshot of format 2 with entries of format 1 after it, which that machine could not go on from |
| A package that translates each entry into present ones | | No present entry takes a node from its job, or changes a floor without waiting for the device |
| **One file with a planner and an update of its own, which call the live rules** | 140 more than the branches | Chosen. It needs a dozen unexported names, so it stays in the package |

1,500 random logs from 32c9820 (226,500 entries) replay to the refusals that it gave, and to the states that 541ef50 makes of them. Removing each special case in turn showed that the old fixture
missed at least two, so three of those logs joined it.

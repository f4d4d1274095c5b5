# Short turns, and what a notice waits for

**Problem.** With the [lease kernel](root-kernel.md) in place, policy could no longer hold up the leader's loop, but entries, rosters, surveys and operators' views could.
At 250,000 nodes single notices had a p99 of 674 ms, and datagrams waited up to 577 ms for the loop. A build that timed every part of each turn, and every stage of each notice, showed why.

## The least that it could take

| What | Least | Why |
|---|---|---|
| One notice, until it is saved | 2 to 3 ms | One call, and one commit. It needs the end of the present turn and two more, so it takes about 2.5 turns |
| 1,030 ends in one instant | 50 to 60 ms | Measured with an idle loop and 8 cores. Applying them is 6 ms of that, and the rest is HTTP/2 at both ends |
| Any walk over all nodes | 5 ms in order, and 10 ms or more by jobs | The nodes take 80 MB, so each run of neighbours is a miss in the cache |

So a notice is as quick as the turns are short, and no turn can afford more than one such walk.

## What each change gains

`go test ./internal/root -run xxx -bench Turns -benchtime 9x`, on an idle machine of 32 cores, alternately with and without the changes. Each is the median of three runs, in ms.

| Turn | Change | Before | After |
|---|---|---|---|
| 400 ends of jobs that are not running | A job's parts are found by its number, and not among all jobs (2b09b41) | 163 | 2.2 |
| The first list, of 9,000 jobs | A range of nodes is found by its first name (2b09b41) | 56 | 47 |
| The same list again | The same | 44 (31 to 45) | 35 |
| The start of a job on 100,000 nodes | The same | 13 | 10 |
| The longest step after any entry that changes all enclaves' jobs | Jobs go to a hundred enclaves in a step, in turn (d6b9a51) | 5 to 7 | 1 to 2 |
| A new leader's first step; one run each, on a busy host | Each enclave's sums are kept, and followers keep them warm (0ce24d0) | 51 | 17 |

The sums also spare a walk over all nodes to each lowering, to each status while nodes are silent, and to each plan for regrouping. Two more changes have tests, and were not timed.

- **A large change waits apart from small ones** (cdcff39). A start had waited for a list's commit, and then as long again.
- **An operator's view copies only the jobs of an enclave that has no other news** (f48f4c9). While jobs kept starting, its parts made no headway, and the last copied nearly all nodes.

**Whole runs gained far less.** On that machine, 8 s of `giant-day` with slow sensors and 1,030 ends in one instant kept 25 cores busy. With and without all these changes but the sums:

| | Before | After |
|---|---|---|
| Single notices' p99, ms | 312, 221, 280 | 281, 244, 256 |
| The leader's longest wait, ms | 113, 151, 101 | 125, 120, 87 |
| All roots' cores | 3.6, 3.7, 3.5 | 3.8, 3.7, 3.7 |

That is within the noise. One whole `giant-day` at d6b9a51, which also has cheaper managers and agents, had a p99 of 310 ms. Of the leader's waits 99.3% were under 30 ms, and the longest was 95.
It kept 30 cores busy and broke `reuse`. There a turn takes up to twice as long as in the benchmark, and the burst's calls pass through one connection, whose goroutines each wait for a core.

## Overload fed itself through surveys

On a machine that is short of cores, every enclave has silent nodes. The leader began up to 800 surveys a second, and nearly half of its loop went to them. Each ping is also work for
a manager and an agent that are already behind, and each survey asks for its enclave's readings.

| Option | Answers that reach the leader each second | Result |
|---|---|---|
| Eight surveys in each review | 65,000 to 180,000 | What there was |
| A fixed number at once | | Not built. One that is small enough would leave the nodes of many deaf managers to fall to their floors |
| One for each round trip of the usual manager (fe152ef) | up to 110,000 | Lag is the *shortest* recent round trip, which stays low under overload. It also slowed surveys under distant roots |
| **Paced by the pings that have lately moved nothing** (e6a1353) | mostly under 25,000, and up to 44,000 | Chosen. Surveys that help keep their speed, and the enclave that has lost most nodes goes first |

The rates are samples of single runs, the third on a busier host. In the simulator, with 6 of 16 managers deaf and 500 enclaves, no node drops before or after, and `misplaced_pct` goes from 0.30 to 0.32.
The price is that when hundreds of enclaves have dead nodes, each is surveyed about every 13 s and not every 4.

## Not built

- **Telling managers of a job before its notice is committed.** It would save one commit, 2 to 10 ms of a start that takes 270 ms at the median on `inband`. It needs rosters that can be taken back.
- **A call that carries many notices, or several connections in the lab.** Four connections took the burst from 94 to 53 ms at the median, and sixteen did no better. But Slurm's hooks send one notice each, so
  only the lab's figure would gain.
- **A longer queue of notices,** so that a burst takes one commit. A lowering could then find three times as much ahead of it.
- **Checking tallies on another goroutine.** They are 4 to 8% of the leader's loop, and come evenly.

## What is left

- **Notices miss their 150 ms, and the waits their 99.9%,** for as long as the machine has no cores to spare.
- **The first list,** and a new floor for all nodes (300 to 500 ms), are each still one turn. Jobs in an array by place would spare the list its misses.
- **`start_ms` is not the root's to mend.** In the simulator, where work takes no time, `halcyon-peak` has a p99 of 1,330 ms. The slowest are jobs of about ten nodes, at any time of the day.
- **The roots' cores.** A follower's go to the tallies, the collector, its disk and the entries, in about equal parts. The leader's loop fills whatever time it has, since shorter turns send more offers.

## Wrong guesses

- Spelling out 250,000 names was taken for the cost of a list. Finding them by ranges saved under a fifth: the rest waits for memory.
- The burst was blamed on HTTP/2 alone. On a loaded host up to half of it came after the calls had arrived. Shorter steps then took one run from 339 to 205 ms, and alternate runs did not bear that out.

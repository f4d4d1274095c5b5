# Tests on busy machines

## The problem

CI failed once in a test that imported 2,501 circuits and found none in `/metrics`. Other tests of the API had got 503 or 504 at load averages above 50,
and one had been made to retry on those (03fd523). We ran the packages with real clusters under the race detector, on 18 cores at load averages of
100 to 220, and had failed tests print their roots' log.

| Cause | Whose fault | Change |
|---|---|---|
| A scrape took its circuits from any capture of the last second. If the capture failed or took over 3 s, it answered 200 without them | The product's | Captures come first, and cover every saved change. A scrape has all of the leader's series or none |
| `status`, `root list` and `root replace` gave up after 3 s or 1 s, whatever `--timeout` said | The product's | Those are only defaults |
| A leader that got no core for 0.2 s was replaced, and the test went on calling it | The tests' | See below |
| Tests with 250,000 nodes or 8 MB bodies stalled the other clusters in their process | The tests' | They run alone |
| A command had to print within 1 s, a sender to fill a socket within 3 s, or the manager to be heard at the instant of a question | The tests' | They wait for the event |

The first guess was a stale read. That fault was real, but cannot have been the one in CI: no earlier capture existed there. The same test failed again
with a change of leader in its log.

## Keeping the leader

| Option | Verdict |
|---|---|
| Longer election timeouts in the product | No. A failover must fit well inside a lease, and a starved leader should be replaced |
| Retry on 503 and 504 (03fd523) | Reverted. That test is there to show that a list does not stall the leader, which a retry hides. Each leader also has its own rates and metrics |
| A slow clock for the tests' roots | Not tried: the same clock times the leases |
| `consensus.Config.Patient`: 50 times the silence for a peer that has not hung up | Chosen (f2bddd3). It costs about 15 lines. A root that a test stops is still replaced at once |

A timeout, `Config.Grace`, then [took its place](bugs/roots/work-delays-heartbeats.md), and [virtual time](virtual-time.md) has replaced that.

`.ci/test` also runs the packages that only compute first. Under the race detector four of them run seeds for one to two minutes each.

## What is left

The lab's tests hold real processes to promises in seconds, and one test of `rootd` demands that a slow entry causes no election. A machine that
is busy enough must fail those. Under the race detector at a load average of 200, one test of the lab did so once, and roots with 250,000 nodes once took over
a minute to start. At the lowest priority under a load average of 300, a manager got too little CPU to keep
any lease, and the one test that we ran so failed in 6 runs of 80.

That test, `TestHeldDevicesAreRememberedThroughSilenceAndAnElection`, once waited in vain for its cap to be enforced. The machine's disk was found full minutes later, which
would explain it, and it did not recur in 116 runs. It now prints the status if it does.

## A lock that outlived its file

CI failed once when a test on virtual time stopped a root and started it again: "another root is using it". We guessed at three causes: a `Close` that returns before the files are closed, a lock's timeout that
virtual time runs out at once, and a child process. `Close` waits for all its goroutines, and that lock has no timeout. But other tests in that process run `promtool`. Between its fork and its exec a child has a copy of every
descriptor, and a `flock` lasts until the last copy is closed. The test failed 0 of 200 runs alone, and 14 of 200 beside a loop that starts `true`.

| Option | Verdict |
|---|---|
| Try again in the tests' harness, as it does for ports | No. The fault is in `Close`, which promised to unlock |
| POSIX record locks, which children do not inherit | No. They do not keep two roots of one process apart, and closing any descriptor of the file drops them |
| Unlock, and then close (`base/filelock`) | Chosen: 0 of 200 beside the same loop. The data directory, the mark, the ticket, the guard's files and the simulated devices all had the pattern |

A hunt followed, with shuffled tests on 2 to 32 threads, with and without the race detector and stalls of up to 400 ms, at load averages of 70 to 180. It found four failures: [one on virtual time](virtual-time.md), and those in the last two rows of the table below.
The two rows before them were found by reading, and have never been seen to fail.

## Verdicts that depended on chance

| Test | Cause | Change |
|---|---|---|
| All that use rapid | Each run drew new cases. 20,000 fresh ones for each property, or as many as 8 minutes allowed, failed two: [a small job](bugs/sharing/full-enclaves-gather-nothing.md), and a pool that passed its budget by 2 W, which the ledger refuses | One fixed seed |
| Three of the demo | Their commands raced its own events and its end | The day begins once the commands are through |
| `TestARecoverySaysWhatItWaitsFor` | On two cores, the first restore met an old root that was yet to be killed | All are killed first |
| Two of jobs' records | A root that stalls just as a job starts rightly leaves that moment as a gap, in 1 run of 96 under heavy stalls | A gap may be as long as the stalls that the test has measured, and no longer |
| Those with a real Slurm | Its ports were the kernel's choice, and free for anyone until its daemons had started. One `sinfo` that came too early ended the test | Ports from the block that the site holds. The wait goes on |
| The script `past` | It asked for usage since a day that is still to come on an earlier clock | A day in 2020 |
| `TestDevicesHeldFromOutsideAreShownAndNamed` | `why` said that the manager was not heard, and a list just before it was empty. The first capture waits only 1.5 s for readings, and serves for 1 s | All tests with real processes now ask again on that answer, as the scripts did. The list comes after `why` |
| `TestStatusShowsVersionsAndManagers`, `TestAJobGetsWhatItsCheckSaid` | Under stalls, the first leader handed over within 2 s. The next did not know the versions yet, or had not heard the nodes | The first judges the status that it waited for. `job check` is asked again if it says that the nodes do not answer. That a new leader gives such a verdict at all is not mended |

## A root's memory levels off

A leader's live heap once rose from 9 to 18 MB in 30 minutes. Three roots, a manager and 256 nodes in one process then ran 186,000 jobs and about 10,000 changes of the cap in 36 minutes. Their heap
was 83 MB after 20,000 jobs, and 105 to 125 MB in the second half, apart from snapshots. Between the 20th and the 30th minute, only the history and the snapshots that hold it grew by over 1 MB in the
product, and it is bounded at 20,000 entries. The answers that are kept for retries are bounded at 20,000 too, and the log by its snapshots.

## Syncs of ten seconds

Three tests of `cmd/wattlease` on real disks failed in one run at a load average of 180. All three roots logged stalled disks at the same instants, for about 10 s at a time.
That run had the real-time I/O class and a niceness of -15, which we had thought would shield it. But the disk's scheduler lets such a class hold back all other requests,
the kernel's own write-back among them, for 10 s, and a sync waits for those. The niceness did nothing, since the kernel shared the cores by login session.
In one try each, the worst of some thousand syncs took 1.2 s with those settings, and 0.25 s in the ordinary class with sharing by session turned off. We did not repeat the 10 s.

## Stalls of seconds

We read every test that runs on the real clock, and then ran them while processes were stopped at random: for 0.3 to 1.5 s, for 1 to 4 s, and all at once for up to 12 s. Load averages were 110 to 260.
The first two runs of `cmd/wattlease` failed 2 and 4 of its 92 tests. Two of the causes found were the product's.

| Test | Cause | Change |
|---|---|---|
| The upgrade, under the race detector | **A data race.** For a day after an upgrade, the saving of jobs' records read the book's clock while the loop wrote it. That save first comes after 22 to 30 s, so roots died just as the test ended, and it failed only if it was slow. In one run that passed, three had died | The loop notes the fact. A failed test now prints the whole report, and `GORACE=log_path=…` reaches the daemons |
| Limits across summer time | **[A pause was taken for a setting of the clock](bugs/roots/pause-taken-for-set-clock.md)** | Both clocks are read together |
| Halls | A root stalled as its cluster was created, which therefore had format 3 for a moment | A new cluster is told nothing until all roots follow |
| Full disks; managers powered off | An election undid the case. Roots with full disks elect nobody, and a new leader sends dead managers nothing | The case is set up again until it stands, and is judged once |
| A run across machines | 5 s to assemble, 2.5 s to rejoin, and a sleep for a beat. A lab that stalled before its kill dated that too early, while its processes ran on | 30 s, 10 s, and a wait. The processes are stopped first |
| Looking back | An election loses the ceiling of the last few seconds, and the limit lasted no longer. `power` then gave the lowest ceiling that a leader saw | The limit stays until it is on record, and [`power` now counts it anyway](bugs/operators/ceiling-misses-limit.md) |
| A click on a page (by reading) | An answer between aiming and pressing could move the element | One step in the page, which also checks that nothing covers it |
| Three restores (by reading) | A child between fork and exec could still hold the stopped root's port | `StopRoot` waits until it is free |
| The upgrade's leases, the lab's counts of drops and writes, the cause of a fall, Slurm's hook, first answers that rest on readings | No product can meet these while it is stalled | See below |

| For claims about real time | Verdict |
|---|---|
| One clock for all processes, which waits for the slowest | Not built. Go's timers, the wall clock, Slurm, Chromium and the last release would not follow it |
| Excuse a miss if a stall was measured | Not built. A host stalls one core, and the thread that measures may be on another |
| A flag, `-punctual`, that `faults/lab/on-time.sh` passes | Chosen. With it those claims are as strict as before. Without it a reading is waited for, and a missed deadline is logged. So CI no longer notices an upgrade that ends leases for a moment |

Whole clusters and browsers used to run twice, beside each other and beside the API's tests. They now run once, with the race detector, a package at a time, on half as many threads, and with their files in memory.

All clusters of `TestOperating` ran at once, while their scripts took turns. Each now starts with its script. Under the race detector at load averages of 300 and more, clusters inside the test's process still lost their leases for minutes, and three runs failed.
Three pages stayed blank, which we reproduced as `ERR_NETWORK_CHANGED`: our network namespace was only seconds old. With 5 s to settle, none of 396 did.

One failure is unexplained: a paused agent died of `SIGHUP`, at about the time that the shell which had started the run ended. A stall of 10 s still fails the test of summer time, whose limits last about that long, and the lab's test of every event, which lasts 6 s.

# The leader's other work cost it the lead, and nodes their leases

**Found by** an earlier check by a model, and the project's own journal.

**How it showed.** Under 2,100 circuits that span enclaves, leaders were replaced every second or two with no fault (`faults/roots/striped-elections.sh`). A flood of calls
and the longest list of jobs could do the same. The tests' clusters hid it with `Config.Patient`.

**Cause.** One loop reads managers' messages, divides the headroom and sends Raft's heartbeats. A division among 28,800 parts took 50 to 300 ms, and followers wait 160.
Managers also sent every part's wants ten times a second. That was more than the leader could read, so renewals were lost in its socket.

**Fix.** Three changes, each measured in one run of `hard/striped` on 32 cores that others kept at a load of 40 to 60:

| Change | Elections | Floor drops | `misplaced_pct` |
|---|---|---|---|
| None | about one in 3 s | 24,172 and 57,561 | 21 and 27 |
| A goroutine sends heartbeats whenever the loop is late with them, for up to 1.6 s. It had done so only while an entry was applied | 0 | 34,868 | 12 |
| An enclave with over 64 shared parts tells of them only once in 0.5 ms for each further one, and the leader rests 15 µs for each shared part between divisions | 0 | 103 | 8.8 |

Renewals go on during both rests. A new limit, manager or leader ends them.

`Config.Patient` and its branches in the election code are gone. With the plain timeouts the API's tests still lost a leader in one run of three under the race detector at a load of 90,
where a whole root went without a core for 0.4 s. So `Config.Grace` adds to the timeouts, and the clusters inside a test's process have 5 s of it.

**A fix that failed.** Reading for up to 300 ms in a turn did not help by itself, since the managers sent more than a core can read.

**Result.** At a load of about 45, three runs in a row had no election and no drop, kept `reuse`, and misplaced 4.9 to 6.7%. `crowd overload --for 8s` then met its bounds under `lists` and `together`, in one run.

On an idle machine, three runs of `hard/striped` had no drop, and three of all of `crowd overload` had no election and no drop.

**What is left.** At loads of 130 to 380, four runs had one election in all, and up to 23,843 drops, with the managers held to 1.5 cores of the 3 that
they need. At a load of 150, `crowd overload` had no election and no drop under `lists`, and one election under `together`.

One division, or one long entry, still holds up a renewal or a lowering for as long as it takes. A renewal has 1.5 s to spare, and a lowering 5 s. These are the longest
pieces of work with 250,000 nodes, of which 64 had agents, in one run each on a host at a load of 35 to 70:

| Work | CPU of the longest piece | Result |
|---|---|---|
| A view for the API | 0.2 s | |
| 7,800 racks are imported | 0.1 s | |
| Three callers keep changing every floor | 1.4 s | No election and no drop. Ten lowerings were saved in 0.06 to 0.8 s |
| 100,000 parts of shared circuits | 0.3 s | No election and no drop |
| 250,000 parts | 1.9 s, and then 0.7 s for each step | An election, and the nodes stayed at their floors, in two runs at a low priority. They kept their watts in a third, at the usual one. Every renewal carries all parts, so no change of order would help |

Reads were answered under the lock that heartbeats wait for, and one of them copies every node's name. They now run outside it, as entries do.

**Why the grace stays.** Without it, ten runs of the API's tests under the race detector, on four cores with random stalls and at loads of 35 to 95, had three elections that
no test had asked for. All were in clusters of 256 nodes. Without the race detector, no root held the heartbeats' lock for 10 ms of CPU in any of those tests. So what is left is a
thread that gets no core, which the product is meant to treat as a dead leader.

**Tests.** `TestOtherWorkOnALoopCausesNoElection`, `TestALongReadHoldsUpNoHeartbeat`, `TestALeaderWhoseLoopIsStuckIsReplaced`, `TestKeepalivesCoverABusyLoopAndEndForAStuckOne`, `TestHundredsOfSharedPartsDoNotGoWithEveryRenewal` and
`TestThousandsOfSharedPartsAreDividedSeldomButALoweringAtOnce`.

**Cost.** A leader whose loop hangs while its process runs is replaced after 1.8 s, not 0.2. With thousands of shared parts, watts move between enclaves
about twice a second, and a circuit's lowering is called enforced up to 0.5 ms later for each shared part of an enclave.

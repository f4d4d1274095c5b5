# Changing the log's rules while roots run

## The problem

Roots replay one log, so all of them must apply each entry alike. Formats 2 and 3 ensured that by refusing to talk to each other.
An upgrade then meant restarting all roots within about 3 s, or every node fell to its floor. Nothing that format 3 wrote was kept as a fixture,
so a change to its rules would have passed every test.

## When to switch

Only the last of these was built.

| Option | Why not |
|---|---|
| A new protocol number between roots, as before | The roots split in two, and leases are lost while the majority changes sides |
| An operator's command that ends the upgrade | It would keep the way back open for longer. But it is a step to forget, and every fix behind the gate waits for it |
| Switch once a majority is new | The old root could not apply the log, so the cluster would run on two roots without saying so |
| **Each entry has the newest format that all running roots name** | Entries had that number already. The first of format 4 switches every replica at one index, and a new cluster begins with it |

The number is one byte at the end of the hello, which f1db4f7 skips. A root that is down counts as old, even if it was new when it was last heard.
My first version remembered its word. But the next leader would not have, and the root may be down because somebody is taking it back.

## Keeping an old root out

f1db4f7 panics at an entry that it cannot read, so three things keep it away.

- `root.db` takes the number 4 in the write that stores its first such entry. Until then a root can go back. Files used to convert at start.
- A root whose log has held format 4 ignores older hellos, and shows their sender as `other-version`.
- Entries go only to a run that has named their format. Ignoring hellos is not enough: a follower that lags tells the leader of the old root's run.

## Fields that an old root skips

An old root skips a field that it does not know. If a new root acted on it, their states would differ, and nothing would show it. Asking each feature to leave its fields
empty until the switch would be forgotten once. So a field has the tag `format:"4"`, and decoding clears it in older entries. One test fills every field of an entry and
fails for any that format 3 lacked and that survives. Another replays 10,768 entries that f1db4f7 wrote, with all 37 kinds of request, and compares the state after every fifth.

## Managers

A manager names its rules in each heartbeat, and the leader asks nothing newer of it. Today that decides who relays probes, and whom `status` names.
No field of a roster that matters to the cap is new since f1db4f7, so no node is unsafe under an old manager, and nothing withholds one yet. The first such field
must keep its node from managers with older rules. Preferring new managers in a takeover was weighed and dropped: the first one to be upgraded would get the whole machine.

## On real processes

`TestAnUpgradeLosesNoLeaseAndNoRecord` builds f1db4f7 and upgrades 128 nodes in three ways: roots first, roots last, and with a dead root. It lowers the cap, ends jobs and kills
leaders of both versions on the way, and reads the devices every 20 ms. It passed 20 runs, half of them with the race detector, on a host with a load of 50 to 90, while processes
were stalled at random for up to 0.4 s. No lease had less than 1.4 s left.

One run by hand upgraded 9,600 nodes, 4 managers and 24 agents in 42 s, at a load of 70. No lease had less than 1.8 s left, all 65 jobs had their records, and 0.2% of their time was a gap.

My first version demanded that no node is ever set to its floor, and failed at once. A node whose job has just ended is rightly cut to its floor, with a live lease.
The test now demands a live lease of every node, and watts above the floor for those of a job that runs throughout.

That failed once in about 40 stalled runs, at a cap of 270 kW, under a manager and a leader of f1db4f7. Pausing an agent or a manager during a lowering did not repeat it.
Pausing one agent during a cut, and the roots 30 ms later, did so in 6 of 6 tries on f1db4f7 alone. That agent's 32 nodes hold 99 kW of their enclave's 135, so the manager
cuts the other 32 to their floors until the leader divides again. At 310 kW they keep 1.75 kW, so the test's cap now stays above that.

## Where the old formats' rules live

Thirteen live rules had a branch for format 1, and about 85 had one for format 2.

| Option | Cost | Outcome |
|---|---|---|
| Replay old entries by today's rules | Nothing | A stricter rule would refuse a saved change, and roots with snapshots at different places would differ |
| A frozen copy of the old state machine, which ends in a snapshot | 5,923 lines at 541ef50, before trimming | Not built. The records of jobs follow the state entry by entry, which it could not feed |
| A frozen copy of only the functions that can reach a branch | By the call graph, 181 of 675 functions and tables, or 2,969 of 7,129 lines | Not built. The branches lie deep, as in `reserve` and `addStray`, so most of the copy would repeat live code, and each later change of `Node` would be made twice |
| Format 1 in one file, and format 2 behind a flag, `State.legacy` | About 110 lines more | Built first. Every change of a live rule had to get past 85 branches |
| A table of rules that the live code calls | Nothing | Not built. It would rename the branches and leave them where they are |
| **A type for each old format, whose methods hide the live ones** | 890 lines for format 2; the live files lose 43 | Chosen |

Go has no virtual calls, so I had expected to copy all that lies between an entry and a branch. Three things kept it to under a third of that:

- Many branches only kept a newer field at zero. The old type lets the live rule set it, and clears it before anything reads it. That does for turns, keys, strays' known floors and a limit's rising ramp.
- Five branches ignored overdraws. The old type takes those out of the state for the length of the entry.
- Some live functions were cut in two where the formats part, as `describe` and `followDevice`. Three branches turned out to decide nothing.

The price is a tree that is 850 lines larger, for logs that are replayed once. And the old types still call live functions, so only the fixtures keep a later change from reaching the past.

**The check.** The package from before the change and the one after it replayed the same random logs, which rise from any format to any later one, with restores, recoveries and reloaded snapshots.
After each entry I compared the result, the jobs' changes, the totals and the snapshot's bytes. To see whether the logs were good enough, I turned each old branch off in turn.
The first 97 logs missed 22 of the 81, and 600 still missed 11, five of them at the bounds on waiting changes. The last ones miss the three idle branches, and one about a recovery with no floor at all, which I compared by reading.
They found one difference, in 750,000 entries: a limit's proof saw the overdraws, and `status` said unconfirmed for enforced. With that mended, no log differs.

For the move of format 1, f1db4f7 wrote 1,000 random logs of 200 entries that begin in that format, and all replay to its states.
I expected `Update.Gone` to move too, since no leader of format 2 wrote it. But that release did obey it, and its fixture shows that.

A node's stage is derived, not stored. Being released is no stage of its own: a node that is entering, on or going off can each be in the middle of a move.
The four doubts after a recovery are one set in memory, and still four flags in snapshots, which an old root must read.

## The logs of formats 5 and 6

Format 5 was released with no logs among its fixtures, although it is the one that runs beside this version, and the book and the table of jobs were then rebuilt. So a copy of e078e9ea got a hook in `Apply`, which wrote down every entry of
its tests and of 30 of its simulator's seeds. **That release and this version replayed 25,733 such logs, of 278,328 entries, to the same refusals and states.**
The fixture has 265 logs, chosen so that each stored field, and each pair of a kind and a refusal, is in three if it was seen so often. Format 6's were made in the same way, and also from the simulator's scripts and from real processes, since its tests of the state reach few of the halls' new fields.
They lack a hall's `LeftUntested` and a request's `NoLoan`, which only the fixture of every field has.

Taking a digest after every entry of every log would have needed about an hour, so the choice looks at every sixteenth snapshot. My first hook skipped clusters of over 300 nodes, and so missed nine kinds of request, which the test of kinds showed.

The cluster whose files are kept is told the same in every format. So format 6 has three more: one with a meter, a quarantine, shared nodes and a researcher, a site with a hall's minimum, and that hall.
The hall calls its site whenever it is opened, so that site had addresses on which no test listens.

The test of format 6's metered backup failed once, at a load of 530 on 32 cores: for a minute two roots said that their disks had stalled. That was not traced further. At a load of 580 it then passed six times of six, in 39 to 50 s.

## A site's upgrade

`upgrade-of-a-site` takes a site and two halls from e078e9ea, one process at a time, with both kinds of hold and with running jobs. One hall goes before the site and one after. In its first run, no look at the devices found a lease over or a busy node at its floor.
Jobs of a known draw paid within 0.01% for the time that was measured. Their gaps were 248 and 267 ms, and their agents were down for at most 281 and 293.
Three more runs were right at a load of 180. With one agent kept down for 4 s, the script sees its nodes fall. It is not for CI: under random stalls all three runs had gaps of 2 to 7 s, as an agent that stalls for 250 ms reads no sensor, and in one an agent came back too late for its leases.

## The logs of format 7

Format 7 was still changing when its fixtures had to be made, so gathering entries and judging them were parted. A hook in `Apply` and `Restore`, laid over the source with `go build -overlay`, wrote down
the entries of tests, seeds and a few scripts on real processes: about 32,000 logs, from the last commits before the release. The release itself then replayed the chosen ones, and gave their refusals, digests and snapshots.

Earlier choices went by fields and kinds alone, which says nothing of a rule that stores nothing new. This one also goes by coverage: each block of `state`, `billing`, `bookkeeping`, `feedlog`, `seating` and `ledger`
that an entry of format 7 or its snapshot reaches. About a third of the logs were studied, unlike ones first. A greedy choice then takes the beginnings of logs that add most for their bytes, until each block, field, and pair of a kind and a refusal is in one, and in two as far as the size allows.
Cutting logs short is what keeps the file under 1.3 MB.

The tests of the state and the simulator save no event of the roots, so my first choice lacked six kinds. The tests of `rootd` and the API have those.
About 40 of the 1,080 stored fields are in no log, among them a flooded book's `Packed` and `Shortfall`. Only the fixture of every field has those.

The metered cluster also has a meter's losses and its catch, a passed test, a watched node, an ended job's priority and a promised limit, and the site and its hall have a credit. The test looks for these in a backup, as no command prints them all.
My first version looked after a restore too. But a restored hall joins again with no credit, and a restore forgets a passed test.

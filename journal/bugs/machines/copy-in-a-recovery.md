# After a restore, a copy took its silent original's floor

**Found by** a search for siblings of [a false alarm](forgotten-machine-beside-twin.md). A drawer of seeds, which was not kept, aimed copies, twins, reboots, `node off` and `node on`, removals,
floors and takeovers at one name. It showed this bug in 4 of 8,500 seeds. The usual seeds cannot: those that draw a copy draw no restore.

**How it showed.** The roots were restored while eight agents were paused, and copies of those machines started at another IP address. On real processes the settings came to 149.5 kW under
an "enforced" 140 kW, for as long as the originals were silent (`faults/machines/copy-of-paused-machine-in-restore.sh`). They now come to 124.7 kW, as the originals count at their highest settings.

**Cause.** One function answered two questions: where is the machine with this ID on record, and may the roots send there? [After a recovery they may not](../recovery/rehearsal-takes-over.md), so it said "nowhere".
The leader took that for "no such machine", skipped [its check of a known ID at a new address](copy-passes-for-a-move.md), and the state moved the record.

Reading the function showed a second such case. While a node had forgotten its machine, it said "nowhere" of that name's strays, though the next announcement with a stray's ID takes that stray's record.

**Fix.** `AddressOf` names the record that the announcement would move, always. So no record changes its address unchecked. No log entry changed.

The check probes the old address, which in a rehearsal is a machine in production. So after a recovery an answer to a probe does not count as an announcement: it only shows that two runs overlap.

| Option that lost | Why; none was built |
|---|---|
| Check, but send no probe to an address from before the recovery | A restarted agent on two networks could not answer at its other address. It would become its own twin, and with a hold stay at its floor until it was switched off |
| Take every new address in a recovery for a second machine | The same, and also for each running agent that has moved since the backup |

**Tests.** `TestTheCopyOfASilentMachineIsCountedBesideItAfterARestore`, `TestTheCopyOfASilentStrayIsCountedWhileItsNodeHasNoMachine` and `TestACopyDoesNotLeadARehearsalToItsOriginal`.
`TestARebootDuringAMoveEndsAHold` had used the unchecked move to set its scene, and failed. It now gets there by a slow commit, and still fails without the rule that it is for.

**Cost.** An agent that has a new IP address since the backup, and restarts before the restored cluster serves it, counts as a second machine until `node off --spare`. So does one that restarts at a new address at any other time.

## Records that are on their way

With copies drawn at any time, and not only at the start, 1 of 7,500 more seeds lost a floor. A machine rebooted, was heard, paused, and was copied while its lease was being handed over to it.
The leader judges by the state that it has applied, where that ID was only a successor. The announcement was applied after the handover, and so moved the node's record.
A first announcement that waits 0.3 s for its commit had the same gap.

`AddressOf` now covers successors. And a newcomer that may be a copy takes its own ID also if only the leader's memory has the first address. `node off` clears that memory, so a machine may still come back anywhere.

**A fix that failed.** `node off` first cleared it for every run. In 1 of 6,000 seeds a machine and its copy booted together, a repeat of the request was applied between their announcements, and the two counted as one.
Only runs that have been silent for 5 s are now forgotten (`TestAMachineThatBootsAsItIsSaidToBeOffIsStillToldFromItsCopy`).

| Option that lost | Why; it was not built |
|---|---|
| Put the decision off while an announcement of that name is on its way to the log | It needs a list of those, and misses an original that only a follower had heard before it took office |

**Tests.** `TestTheCopyOfASilentMachineThatIsOnItsWayToTheLeaseIsASecondMachine` and `TestAMachineThatWasSaidToBeOffKeepsItsIDAtAnyAddress`.

## A copy that reboots

One of the next 6,000 seeds found a way around the check. A copy was heard, lost its power before it had taken its own ID, and booted with a new one. The leader had not heard the original since its own start.
It took the two for [one machine on two networks](two-machines-one-id.md), and corrected the record's address. It now does so only for a run that has had a grant, or that was the first with that ID or answered at its address.

**Cost.** A machine on two networks can become its own twin at a reboot, under a new leader that has heard its agent only while that was restarting. A served agent announces itself again within 10 minutes.
**Test.** `TestACopyThatRebootsBeforeItIsCountedDoesNotTakeItsOriginalsRecord`.

## False alarms

The checker tells a copy by its IP address, and a stray by its ID. It raised 13 alarms where the dense drawer refitted a copied machine at a new port, or copied one that nobody had heard.
The usual seeds do neither, so we changed that only in the search's own checker.

The search played 42,000 seeds in all. The last 9,000, with every fix, broke no safety promise. Of all of them, eleven others missed `reuse`, and were not traced.

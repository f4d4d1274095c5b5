# Recorded histories through restarts and changes of the roots

**Question.** Tickets, `root add`, `root remove` and the appended `root.db` each change what a root may forget. Does any of them give two leaders, lose a saved change or pass the cap?
A model that wrote none of them checked that from outside.

## Method

Real processes, each in a network namespace: 480 nodes on `ideal` devices, three managers, and two to six roots. Runs took about 80 s, on a busy host, with the roots' files on a tmpfs.
Clients changed the cap, floors, enclaves and jobs, retried, and read from every root, removed ones too. Every call was recorded, and all devices were read at one instant about 1,400 times a second.

The record was held to a sequential model in the order of the revisions, to real time, and to the final history. The settings were held to the cap, and the roots' logs to one leader for each term.
A doctored record showed that the checks of the calls and the devices notice.

| runs | what happened in them |
|---|---|
| 4 | Roots were added and removed, the leader too. Each change met a kill, a pause, a cut or a power cut, and often an old, empty or damaged disk. Managers and agents restarted with the first list. Two runs had entries of 100 kB, which are applied beside the loop and force snapshots |
| 3 | The same, and removed roots came back from old images, also under a number that another had by then |
| 2 | The same, and paused or cut-off roots were exchanged, returned and kept running. All of 190 ended jobs kept their records |
| 2 | An upgrade from f1db4f7 under the same clients, and then changes of the roots |
| 4 | One root was dead while the others were killed over and over, 0 to 0.5 s after each start. Then one of those lost its disk, with or without its ticket, and met the root that lagged |
| 1 | Kills, cuts, and old and empty disks, on three fixed roots |

## Result

24,066 changes and 27,794 reads went through 191 additions, 179 removals, 1,384 kills of roots and 198 spoilt disks.
Every history was linearizable, none lost a saved change, and no snapshot was above the cap. None of 485 terms had two leaders. The slowest lowering took 2.4 s.

One history had an addition that was saved and not carried out. Reading that code showed worse: [a retry could remove another root](bugs/roots/root-change-retried.md). Seven of the runs came after the fix.

Scripts also tried a full disk, a second process on one directory or its copy, `root can-stop`, bad addresses, and `confirm` after restores and an accepted loss with changed roots. Those found nothing wrong.

## What went wrong in the check

- Three runs first reported two leaders. The check had taken the root that logged a leader for that leader. Their logs were judged again.
- One further run gave no verdict. A paused root stopped logging, its connections broke, and the run timed out without recording how the process had ended. Its log has no panic.
  That fits a signal from outside, but was not shown. It did not recur in those four runs, or in two more that also passed.

## Left as it is, and not seen

- A removed root does not exit if its disk is empty, its number is another's, or all the roots that it knew are gone. It waits, and did no harm. The first two are [mended](bugs/roots/removed-root-waits.md).
- A kill does not drop unsynced writes, so torn writes were only imitated, by cutting and damaging files.
- Nothing here ran at 9,600 nodes or on slow devices. The energy in the records was not judged.

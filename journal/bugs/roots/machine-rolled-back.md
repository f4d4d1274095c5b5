# One machine that was rolled back lost a saved lowering

**Found by** a model, in [this journal](../../root-marks.md). It had been answered with a caveat.

**How it showed.** Roots 1 and 2 saved a lowering while root 3 was down. After a power cut root 2's machine came back from an image,
and root 1 was slow to return. Roots 2 and 3 went on under the old cap, and overwrote root 1's copy (`faults/roots/machine-rolled-back.sh`).

**Cause.** A root whose mark matched its data admitted itself after 300 ms. An image brings back the mark too.

**Witnesses that do not close it.** We first looked for something outside the roots that would keep a majority going by itself.

| witness | what defeats it |
|---|---|
| Managers or agents store the last commit | They return after the election, or run on the machine that was rolled back, or lost power before they heard. The test below hands the roots such a memory 10 s late, and under the old rule the change is gone by then |
| The same, but a change is saved only once they have stored it, and no election is held without them | That makes them voters. The roots would wait for a dead manager instead of a dead root |
| A second mark in the kernel's memory | It would let a process restart, but not a machine. A virtual machine's snapshot brings it back. Not built |

Roots 2 and 3 see the same bytes whether or not the lowering was made, so only root 1 can tell them.

**Fix.** No run admits itself. It needs a leader that commits without it, or a report from every other root, or an operator's `--without`.
A mark now only exposes an old copy, so disks are lost or whole, where they were lost, unvouched or vouched.

**What that broke.** Self-admission had hidden two cases.

- A whole disk that a leader had admitted did not vote until it had caught up, so the leader's death at that moment left no majority. It now
  votes for any log that reaches its bar (`TestWholeDiskThatWasAdmittedHelpsToReplaceTheLeader`).
- Seed 18 had the longest log on a full disk. The others waited for its entries, and it could not lead. It now leads as a last resort, on
  the others' votes alone, and hands over after one commit (`TestFullDiskThatAloneHasTheLongestLogStopsNoRestart`). It cannot win that term
  twice, because every run now learns the term from the others.

**Tests.** `TestMachineThatIsRolledBackInAPowerCutLosesNothing`, `TestRestartedReplicasNeedALeaderOrEveryReplica` and
`TestSeedsWithMachinesRolledBackAndFilesThatDiffer`.

**Cost.** After a power cut the roots wait for the last of their number. With one of three down, restarting another puts every node at its floor until
the first is back or replaced, or an operator gives `--without`. Five roots can restart one at a time with one down. The auditor's idea of a working majority follows the new rule.

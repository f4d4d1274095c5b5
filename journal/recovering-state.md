# A recovery raises nothing

**Problem.** A restore trusted the backup's cap and members. On 480 nodes under 1,000 kW, a backup older than a lowering put the machine
249 kW over, and one older than an addition 325 kW. Accepting a loss started no new epoch at all: 121 kW. Lost revision numbers were
used again, so a client that waited for one was told "enforced".

**Decision.** A restore and an accepted loss run one function, `State.recover`. It trusts nothing that a lost entry could have changed.

| May be lost | Answer | Rejected |
|---|---|---|
| A lower cap | The cap is the one that an operator names, and 0 until then. | The sum of the settings that agents report. Leases have run out by the time that most restores happen. |
| A higher floor, or a lease | Each known machine counts at its highest setting until it has taken a floor under the new epoch. | Believing its announcement: an old manager can still raise its floor afterwards. |
| A lower floor | No floor is published until the agent has said what it has, and none above that until there is a cap with room. | Sending all nodes to the lowest setting first, as before. That starves the nodes whose floors matter most. |
| `node on` | Nodes that were off or removed count at their highest settings too, until they are heard after the wait, or said to be off again. So do unknown ones that are heard during it. | |
| `node add` | Nothing is leased until 12 s have passed with no further machine found. | A fixed wait from the restore. It would run out while the roots are still cut off from the nodes. |
| Revisions | Numbers jump by 100,000 for each second since the backup's epoch began, and the gap answers "lost". | A fixed jump. Restoring one backup twice would use the same numbers twice. |

**Why 12 s.** Old managers can grant for 4.6 s after their roots stop, and an agent announces itself 6 s after its last grant, or 6.3 s
on a slow clock. Twelve seconds on a fast clock are 11.4. Agents repeat themselves every 4 s, so a usual restore keeps nodes at their
floors for about 16 s and gives each three chances. The count starts again with each new leader.

**Stragglers.** Every node that was heard late began the 12 s again, with no bound. In seed 93796 one that lost 90% of its datagrams kept the machine at its floors
for 34 s. Now 5 s of quiet are enough once only registered nodes have been found for 24 s. A first version applied that to strays too, and the `restore-late`
transcript rejected it: a machine that the backup lacks is the very sign that more may follow.

That bound had a hole. A replaced machine was "found" as a stray, and again when it took its node's lease, so it cost 12 s twice (seed 9186 at f7ab358: not over after 35 s).
Two under one name could have passed the lease back and forth for good. Each machine now carries the epoch that found it, through handovers, and begins the wait once.
Afterwards none failed of 55,000 seeds that were forced to draw restores and replacements and leave a node faulty, nor of 20,000 forced to have limits, a third of them with restores.

**What the seeds found.** A node that was removed and added again during a recovery was granted the backup's floor, because its guessed
reserve was taken for the floor in its device. A stray's announcement was believed while an old manager's grant of a higher floor was still on its way to it.

**What is left.** A node that was added after the backup, and is cut off from the roots for the whole wait, is unreserved until it is
first heard. An operator who knows of such nodes restores without a cap, adds them, and then sets the cap.

**Old logs.** Upgraded roots replay entries of format 1 from snapshots at different places. Had those entries followed the new rules,
a floor that silence once freed would stay reserved, and a later lowering that was reported saved would be refused on replay. So they
keep their old outcomes. 3,000 random logs of 120 entries from 32c9820, half of them beginning with a restore, replay to the same states
from every snapshot; eight are the fixture of `format1_test.go`.

A snapshot of format 1 does not say which changes were replaced before they took effect, and they answered "enforced". Calling all old changes forgotten
would be true, but would also disown the cap in force. So only those that a later change may have undone are: a cap with a higher one after it, and a floor or move that
shares a node with a later one. The test compares each snapshot's answers with a replay of its log. It also found that format 1 did not wait for a move made just after a restore.

## Details beyond the manual

The wait for new agents shrinks from 12 s to 5 s once only registered nodes have been turning up for 24 s. No floor rises during it. With no cap named, `status` shows the last
cap that is known, or the lower one that it was ramping to. After an accepted loss, the log's last entries count as lost too if it does not show that they were saved.
An agent takes up an epoch only if a call names one of the roots in its own cluster file as its leader, or one of them confirms the epoch. Restored roots and their managers
call only the agents that have announced themselves to those roots.

A root reads the entry at a recovery, and then each second until the confirmation. One that has seen the token revoked leaves a file `roots/revoked-*` in its cluster directory, and
admits that token in no recovery.

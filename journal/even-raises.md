# Where the work goes on slow devices, and raising a job's nodes together

**Problem.** On `bmc` the [forecaster](forecasting.md) lost 1.24 times the work of the best poller, and an equal split often beat it.
Figures are mean `work_lost_pct` on `bmc`, on seeds that were used for tuning. *Rig* marks a throwaway player with the real estimator and sharing
but no protocol. It is six times as fast as the simulator, and reads 0.3 to 0.7 lower.

## Giving the controller the truth

| Simulator, 18 mixes, at 0d94bbdc | Lost |
|---|---|
| As it is; the best baseline loses 7.30 | 9.54 |
| Idle nodes cut at once | 9.47 |
| Each node wants its true demand | 8.72 |
| Its true demand 1.5 s ahead | 8.34 |
| Its true peak, and never less | **6.83** |
| Shares by the nodes' true needs, and with no such shares at all | 8.03, 10.07 |
| Steps eight times as fine | 9.67 |
| True peaks and true needs | 4.97 |

A want that stands still beat a perfect forecast. We took that to mean that wants should stand still, which was wrong.

## Three estimators that held a plateau

None gained, and none was committed.

| Design | Before, after |
|---|---|
| A floor at each node's recent peak, through short dips | 12.72, 12.40 on the four hardest mixes |
| Wants fall only once no node of the job has been pinned for a while (rig) | 9.07, 8.84 at best; shapes 4.13, 4.71 |
| A plateau tracker in the network's place, unless following has scored better (rig) | 9.02, 8.95; shapes 4.11, 5.40 |

A waiting node and a swing that fits the window both read as a steady demand just under the bound. Each tracker believed that, and crept down.

## The cause

Moving was dear because of who got the watts as cuts settled. Room went to a few nodes in full, and the rest of their job stayed low for seconds.
The job gained nothing until its last node had risen. The pollers raise all nodes evenly.

| Simulator, 12 hard mixes | Lost | Writes a second |
|---|---|---|
| Starving nodes, then nearly satisfied ones, then the largest raises, each in full | 11.28 | 139 |
| **The nodes that lack most rise until they lack as little as the others** (b7b86b84) | 9.48 | 158 |
| The root alone splits room in proportion | 11.03 | 137 |
| Both | 9.25 | 156 |

- The root's part was left out. It would send every waiting enclave an offer for each piece of room, and was not measured at scale.
- Nearly satisfied nodes going first took `giant` from 6.5 back to 9.4. With none going first, an unannounced job was found too late. So those with no job do.
- Pieces of 1% of a range cost 27% more writes on an `inband` day. The least piece now follows the device's delays, and they cost 2% more.

## Also tried

| Idea | Result |
|---|---|
| A new job wants the network's guess, not the highest setting (rig) | 7.06 to 6.93, but a day 5.12 to 5.17, and a moved high job got its watts back late. Dropped |
| Steps four times as fine for jobs in lockstep (rig) | 0.02 to 0.08 less on each device, for 6 to 16% more writes. Dropped |
| Prices of writes four times as high; no cushions (rig) | 8.92 to 9.08; to 9.09 |

What is left is mostly `turnover`. A job's first watts come 2 s after it starts, and it lasts about 25 s. True peaks lose 10.3 there, and the best poller about as much.

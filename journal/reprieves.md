# A cut of 2 s on a slow device

**Problem.** A cut of 2 s is to cost no lease. The check had been shortened by the device's `write` (4b4f545), and real `bmc` cuts then dropped nodes
in 8 of 12 runs. A lease is up to 425 ms old when the cut begins. On a clock 5% fast, with one more try, 2.59 s of its 2.8 s are gone when the manager
answers. If that answer is a cut or a new floor, the agent may not extend the old setting, and the write takes 525 ms.

The figures are the simulator's, for 480 `bmc` nodes with an agent each and twelve cuts of 48 nodes. The script is
`TestACutOfTwoSecondsCostsASlowNodeNoLease`: a lower cap, a floor or a move during the cut, at five phases, on a fast clock.

| Option | Datagrams a second for each node | `floor_drops` | Cases of the script that fail |
|---|---|---|---|
| Renew every 400 ms, as before | 5.7 | 39 | some |
| every 250 ms | 8.2 | 0 | 6 of 15 |
| every 100 ms | 25.4 | 0 | 0 |
| A longer term | | | Not built: 2.85 s is all that the 3 s allow |
| The agent extends the old setting while its cut lands | | | Not built: a cut that never landed would never take effect |
| **The manager first repeats the grant that the device has** | 5.7 | 0 | 0 |

Quicker renewals were the first guess, and do for true clocks. With drift they need twice the 12 datagrams that a lone node may have.

## Why a reprieve is safe

A grant has two deadlines. The node's term keeps the 3 s, and counts from the newest report. The root's term keeps the 5 s of a lowering, and counts from
a report that the root has confirmed. The second is at least 1.1 s later and went unused. A reprieve keeps the old grant's second deadline and takes a fresh first
one. So it needs no room under the present offer, which matters: on `bmc` a ledger is over its offer for 1.5 s after every cut.

The cut follows only once a report shows the later deadline. Sent together, a lost or overtaken reprieve would have cost the lease.

On real processes, 480 nodes and twelve cuts a run: 50 and 62 leases ran out before, and none in the same two runs after.

## What failed

- **A floor that was held up** was written with 0.2 s left, and the next floor forbade extending it (1 of 3,000 seeds of single failures). It is now skipped, as a held-up cut was.
- **A reprieve for 50 ms** undid a cut that was landing, just after a takeover, and ten leases ran out. One is now sent only if it leaves time for a write.
- **A successor's first grant** did the same to its predecessor's cut. An agent now queues no raise behind a write unless it has three write times left.
  With both, 840 simulated takeovers and 240 cuts on `bmc` lost no lease.

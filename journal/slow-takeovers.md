# Keeping leases on slow devices

**Problem.** Two of 200,000 seeds lost a lease to one failed manager, both on devices with writes of 500 ms. In each the successor never
fitted. The root lowered its offer every few hundred milliseconds, in one seed by 4 W at a time as the nodes' wants fell, so a cut was
always too high by the time that it had landed. The deadlines that the nodes had claimed ran out after 2 s.

## What a successor must fit

| Option | Verdict |
|---|---|
| The newest offer | What we had. It can be chased for ever. |
| The root tells the successor when no lowering is under way | Not built. It needs a field, and does nothing for a takeover during a lowering. |
| **The highest offer of the tenure** | Chosen. One number in the manager. |

The wait exists because a predecessor's grants and a successor's can each fit a lowered cap and not fit it together. That can only be a
lowering from before the takeover, which every offer of the tenure obeys. By the end of a later one's 5 s all the predecessor's grants
have run out, and the ledger covers the successor's own. Both scripts for that race still fail without the wait.

## What the agent lost

Random seeds found one more case in 30,000, with every device slow and more requests than usual. A sweep found far more: 1,400 takeovers on the
slowest device, amid 14 lowerings 50 to 600 ms apart, at every phase of renewal, with true clocks and with fast ones.

| Cause | Now | Takeovers that still cost a lease |
|---|---|---|
| Grants that were held up came together. The oldest cut took the device, and ran out before the newest had landed. | It is not written, as was already so for a raise. | 33 |
| A renewal did not reach a write that was still queued. That landed with the claimed deadline, and the next cut forbade extending it. | A write with under three write times to live is made again. | 9 |
| The successor heard that a cut had landed only with the next renewal, up to 400 ms later. | A node whose grant is short of a full term reports it at once. | 3 |

None of this acts while grants are fresh and run for a full term.

The last three need a clock that is 5% fast, four writes in a row that each take the full 500 ms, and a lowering every 180 ms. The lease
then ends a few milliseconds before the cut lands, which is safe. Holding back a successor's further cuts until its first have landed should
cure it, but would delay lowerings, and was not tried.

## Details beyond the manual

The successor inherits the enclave's held total as a reserve and calls the nodes. It waits up to 200 ms for their answers before it shares anything out. Each adopts the fence, refuses lower ones from
then on, and reports what it holds, writes that may still land included. That claim moves from the reserve to the node. The rest
of the reserve is freed when all have answered or a stretched root term has passed, and the root has confirmed the successor
since. If a cut was lost, two nodes may hold the same watts, and renewing either would prolong that.
So the successor extends no deadline until the settings and the reserve have once fitted the highest offer that it has had.

# How much of a rebalance waits for the log

**Problem.** Moving watts between enclaves takes a cut, its acknowledgement and a raise. If each change is committed first, the disk is on
that path twice, and the first version's leader wrote 480 entries a second and used 0.4 cores.

**Options.**

- **A. Commit every rebalance, then send it** (450afe1).
- **B. Send cuts at once, commit only before raises, and let small raises gather.** A cut is safe whoever leads next. A raise waits until
  its watts times its wait reach a cost for each entry (48 J at 9,600 nodes in these runs), so a megawatt goes at once and 5 kW after 10 ms.
- **C. No ledger in the log; a new leader learns it from the managers.** Not built. A new leader would have to scale the held totals to a
  lowered cap, and could then renew one enclave while another still held its predecessor's offer: the takeover trap, one level up. Closing
  that needs a reserve at the root, during which an election would stop all raises.

A 30 s day at 9,600 nodes. Real runs were taken alternately on a machine that was busy with other work.

| | A | B |
|---|---|---|
| `misplaced_pct`, simulated, 1 ms sync | 0.28 | 0.28 |
| the same, 10 ms sync | 0.41 | 0.38 |
| entries a second, simulated, 1 ms sync | 577 | 110 |
| `misplaced_pct`, real, two runs | 0.35, 0.33 | 0.37, 0.37 |
| cores of the leader | 0.51, 0.53 | 0.34, 0.33 |
| cores of all five roots | 1.75, 1.88 | 0.78, 0.76 |

**Choice.** B. A cost of 29 J for an entry was tried afterwards and given up: on a noisy host the leader already took up to 0.50 core at 48 J. For the same
reason the steps of an enclave's share were doubled, which saved 15% of the offers and no watts that the simulator could see. A misses the leader's limit of half a core and is worse on a slow disk.

**Wrong guesses.** We expected B to misplace less everywhere, and the message of a54a883 says that it does. On a fast disk A is better by
0.03 points: a commit of 1 ms costs almost nothing, and B's gathering costs a little. The log matters for CPU far more than for latency.
Even a 10 ms disk costs only 0.1 points, because a manager reuses watts inside its enclave after 15 ms without the root.

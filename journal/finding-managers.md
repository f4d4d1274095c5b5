# Managers call nodes

**Problem.** After a takeover, a move or a restart, a node and its new manager must find each other within a few hundred milliseconds,
without the root's load following the number of nodes. The cluster file knows only the roots' addresses.

| Option | Cost |
|---|---|
| A silent node asks any manager | It notices the silence only at its next renewal, up to 400 ms late. Every manager needs the map of all nodes, and nodes need managers' addresses. |
| A silent node asks all managers | 20 datagrams a try: 2 million when 100,000 nodes start. |
| **A node announces itself to the roots, which store its address; the manager calls** | Chosen. Takeovers and moves need nothing from the node but an answer. |

Only the last was built. All of 100,000 nodes join in 2.5 s, and 960 processes in 1.8 s.

Rosters go as pages of datagrams rather than over TLS. They carry jobs and floors too, so there is one way for a manager to learn anything,
and the simulator covers it. A whole roster is sent again for any change: 390 pages a second on `halcyon-day`, beside 8,000 summaries and offers.

## What failed

The guards on moves that follow have since given way to [surveys](half-failures.md).

- **Every orphan announcing.** At first any node without a grant for a second told all the roots. Under overload the roots' datagrams rose
  from 5,000 a second to over 20,000 at 9,600 nodes, just when there was no CPU for them. Now about 16 witnesses in each enclave do so, and the rest wait 6 s (99b1467).
- **Moving an enclave whose nodes complain.** It is right when the manager is cut off from them. When no manager can reach them, the enclave
  moved every 4 s and its reserve never ended (fc44ff0). Waiting for the reserve to end was not enough: the deaf node got the freed watts, and the
  next move reserved them again (3 of 200,000 seeds). Such a move is now made at most once in 30 s. On slow devices the wait before it also
  has to include `settle`, or it comes just before the reserve ends (4 of 100,000 seeds).
- **Counting an orphan's first announcement.** A node that was cut off from everybody announces as it returns. The takeover then came when its
  lease had least time left, and on `bmc` it ran out. An orphan now counts from its second, which delays a move that is needed by 500 ms.
- **Two more ways to strand watts beside a deaf node,** from 4 of 400,000 seeds. An enclave with no answering node let its level drift to the top, so the
  deaf node got far more than its share when it was first heard. And an enclave was moved to even the load just as its reserve ended, before the freed watts had
  left it, so the successor reserved them again.

## Suspicion on the managers' time

A timeout on the root's own clock makes a leader that was paused suspect everyone. So silence is measured on a time that advances only while
some manager is heard, by at most 50 ms a heartbeat. A heartbeat counts only if it echoes a recent answer, which also catches a one-way cut.

## Removed nodes

At first a removal freed the node's floor at once, and the help said to power it off beforehand. Removing 64 running nodes from the demo then broke the cap. Refusing
to remove a node that answers, or leaving the removal unfinished until it is off, would both be safe, but block a script that drains first and powers off later. Instead
the removal finishes, and the floor stays reserved for as long as the node's announcements keep coming, plus 15 s. After a restore this could reserve the highest floor
for good and leave no headroom (seed 523), so there the backup's floor is used if the highest does not fit.

## Details beyond the manual

Managers and nodes know only the roots' addresses. A manager sends the leader a heartbeat every 40 ms. A node that has just
started, or has had no grant for 6 s, announces its address to the roots, backing off to once in 4 s (1.5 s until its first grant). It does so too when its manager finds that its address has changed. The root stores it, and sends each manager a
roster of its enclave's nodes, or only their jobs if nothing else has changed. The manager calls the nodes that it does not hear.

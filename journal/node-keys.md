# Ending one node's key

**Problem.** A node's key is derived from the cluster's secret and its name, so that any manager can call any node with no meeting first
([seals](seals.md)). A stolen key could therefore be ended only by changing them all, with every node at its floor meanwhile. The options
were weighed by reading the code; only the chosen ones were built.

| Question | Choice | Why not the other |
|---|---|---|
| What makes a new key | A serial in the derivation; 0 gives the key of 0.1.0 | Random keys would put secrets in the log, the backups and the rosters, which are not encrypted |
| Which serial | The revision of the request | A count goes back with a restore. The next rotation would then issue a key that had been stolen and revoked in between. Revisions are never used twice |
| Who refuses an old key | The state machines: each message names its serial, and the seal opens any | A seal that knew only the valid key would need a second path from roster and log to the socket, and the simulator, which signs nothing, could not test it. The price is one byte in each message |
| How managers learn | One more number in the roster | A list of ended keys would need its own sending, acknowledging and resending to each successor. A roster has all three, and a manager serves no node without one |
| When it is enforced | The node leaves its enclave and comes back, as in a handover | The roster's acknowledgement says that the manager knows, not that the lease is over |
| When a rotation ends the old key | At once | Keeping it until the new one is heard would spare one node a minute at its floor, but a rotation after a theft would then look done and not be |
| A serial above the record | Believed | Only a root can have made it. Refused, a machine that was added and given a new key after the backup would draw a floor that nobody reserves |
| An old key's announcements | Ignored | Counting them would guard `node off` against a mistake. But a thief could then keep 64 invented machines reserved, up to 1.28 MW, for good |

The first sketch kept one replay window for each node, and replaced it when the serial changed. An old key could then have reset the counters of the
valid one with every message. Each serial has its own.

## How it was checked

Scripts and real processes cover takeovers, elections and restores, and each rule has a removal. Storms do not draw rotations. In a trial that had them replace
three in four of the `node off` and `node on` faults, 10 of 2,262 seeds failed, all by one check: an announcement reached the log after its key had ended, and reserved
nothing. That is the last choice above. With that check excused for ended keys, 12,000 seeds passed.

Two things were missed at first. Surveys pinged with the first key, so an enclave of rotated nodes could not be moved away from a manager that had lost them; no test noticed until one was
written for it. And Slurm's power saving took the silence of an ended key for a node that had powered down.

To a manager such a node is a dead one: each takeover of its enclave waits out the reserve, about 5 s, before it raises anybody.

## Agents' versions

An announcement carries the version, and the log keeps it, so a new leader knows it at once. Reports were passed over: they go twice a second, and the
manager would have had to pass the versions on. An agent stops announcing at its first grant, which can come before any root has heard it, so it
announces again every 5 to 10 minutes: about 64 datagrams a second for 9,600 nodes and three roots.

## Details beyond the manual

A node's key has a serial, which every message names and the roster carries. Revoking or rotating the key raises the serial, and takes the node out
of its enclave and back, so the old key's lease is waited out.

# Suspected bugs: falls, crashes and access

These had no script at 0.4.0. "Read" means that the code or the journal was read, and nothing was run.

| Suspicion | Outcome |
|---|---|
| A panic in `Apply` stops all roots for good | [Fixed](../bugs/roots/bug-in-the-book-stops-all-roots.md) for the bookkeeping. 10,000 drawn logs had no panic |
| Job notices keep a roster's pages from adding up | [Fixed](../bugs/leases/roster-never-adds-up.md) |
| The first entry after a long outage is rated as short | [Fixed](../bugs/roots/outage-is-long-work.md) |
| `node on` is charged too little | Charging more [did harm](../bugs/roots/node-on-is-charged-too-little.md), and was undone |
| `keep` nodes are said to have fallen | [Fixed](../bugs/operators/keeping-nodes-said-to-fall.md) |
| An import joins padded rows without a bound | Read. `Groups.Resolve` now bounds the text, the nodes and the depth |
| Denied reads are not logged | They are now |
| Nodes stay at their floors if one root is dead and another reboots | Read. It is so by design: the rebooted root cannot tell that its machine was not [rolled back](../bugs/roots/machine-rolled-back.md) |
| A removed root waits for ever if all that it knew are gone | Read. It [cannot tell that from an outage](../bugs/roots/removed-root-waits.md) |
| With one root down, one fast clock locks out tokens that expire | Read. It is the [cost of a fix](../bugs/access/clock-revives-token.md) |
| Leases run out in an election with a disk that takes 2 s, or with roots 250 ms away | Read. Two writes, or the round trips of a takeover, then outlast a lease |
| `readDraw` copies 10,000 tallies on the loop | Read. That is one copy of about a megabyte |
| The proposal of a lineage might be dropped, and panic | Read. Raft drops one only in a transfer, which is not used, under a backlog, which a new cluster lacks, or if it does not lead |
| `calls` and `tasks` have no bound while an entry is stuck | Read. Callers are paced, and a stuck leader resigns after 5 s |
| A posted function can be followed by `Receive`; `cache.Append` points into itself | Not tried. No harm was suspected |
| A meter that changes its fallback each time can push changes out of the history | Read. It can: each is a change, and the history keeps 20,000 |
| What one stolen key or token can do; replays by a sender on the path; a file that the shell creates | Not tried. security.md lists them |
| A root's name has an address that is routed but silent | [Fixed](../bugs/leases/silent-address-hides-roots.md) |
| An agent that took its own ID loses its lease at its next restart | Not tried |
| A fall is in no history if agents restart within 2 s of their return | Not tried |
| With holds, an election during a lowering floors an enclave | [Open](../bugs/leases/election-in-a-lowering-cuts-keeping-nodes.md): `election-in-a-lowering-cuts-keeping-nodes` |
| Floods with few cores; 250,000 parts or joining nodes; elections under 20% loss; three single events | Not tried |

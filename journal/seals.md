# Sealing datagrams

**Problem.** No node may speak for another, and replays must be refused, at over 100,000 datagrams a second on one core. Honest
datagrams that jitter has reordered must still pass. The options below were weighed by arithmetic; only the chosen ones were built.

| Question | Choice | Why not the other |
|---|---|---|
| Keys | HMAC keys derived from one secret and the node's name | With signatures or sessions, a successor would have to meet each node before it could renew its lease. With derived keys any manager can call any node at once, and a node added later needs no change on managers |
| What a counter counts | One key's datagrams | With one counter for each sender, a manager that sends 136,000 a second would need a window of 68,000 at each node for 500 ms of jitter. For each key, 448 is ample |
| A restarted sender | A random run, with windows for the last few | Rising runs need a disk or a wall clock, and managers and agents have neither |
| Finding the key | Read the message's kind and name, verify, then decode | A key name in the header would repeat the node's name in every report and grant. Nothing is kept for a name until its tag has verified |
| Roots' certificates | One for all, under a fixed name, with the CA's key discarded | One for each address would have to be reissued when a root moves, which needs the CA's key at hand. Roots trust each other anyway |

Sealing and opening do not allocate. Each key first had a `crypto/hmac` object, and the benchmark, with one key, flattered that: in a manager of 5,000
nodes the objects missed the processor's cache, and signing took 16% of its time. Tags are now computed from the bare key, which hashes two more blocks.
Both give the same tags. Sealing and opening one report, three alternating runs on a busy machine:

| | 2 keys | 50,000 keys, in random order |
|---|---|---|
| an object for each key (51b22f6) | 595 to 709 ns | 2,232 to 2,493 ns |
| **the bare key** | 797 to 854 ns | 1,245 to 1,569 ns |

SipHash would be quicker still, and was not tried: a peer of version 1 can be named only by its HMAC.

Fuzzing for 40 s each found nothing: 2.5 million inputs to the decoder, 2.0 million to `Open`.

The price of random runs is that a receiver which restarts accepts an old datagram once more. The protocol has to survive arbitrarily late
datagrams in any case, so the window is a second defence, not the one that keeps the cap.

## Details beyond the manual

A datagram has at most 1,200 bytes. It holds one or more messages for one address, each sealed by itself, so nodes that share an agent
share datagrams and no key:

| Bytes | Content |
|---|---|
| 1 | Format version |
| 8 | The sender's run, random for each start of a process |
| 2 | The length of this sealed message |
| 6 | A counter, one for each key that the sender uses |
| up to 1,150 | The message |
| 16 | HMAC-SHA256 of all the above, truncated. Reports and grants have SipHash-2-4 under a derived key instead, if both ends know it; 128 is then added to the version, and the message may be [packed](managers-cpu.md) |

A message to or from a node is signed with that node's key and names its serial, and one between a manager and the roots with that manager's. Each kind
of message travels one way, so none can be reflected to its sender.

A receiver accepts each counter once. Under a node's key it remembers 4 runs and lets a message be overtaken by 448 others; under
a manager's, 16 runs and 32,704 others.

A message is checked before it is decoded. A refused one gets no answer, and does not spoil the others in its datagram. It is counted as `oversized`, `unknown version`, `malformed`, `misaddressed`, `bad signature` or
`replayed`, and each reason is logged at most every 10 s with the sender's address. Steady `bad signature` lines usually mean a key
from another `init`, or one that was replaced. The counts are among the [metrics](../docs/reference/metrics.md).

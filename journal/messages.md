# Messages that can gain fields

**Problem.** The first codec refused any extra byte, so each new field would have split a cluster into halves that cannot talk. Messages
must also decode without allocating, at over 100,000 a second, and fit 1,200 bytes.

| Option | For | Against |
|---|---|---|
| Protocol Buffers | Standard, and fields can be removed | A tag on every field, generated types beside those with units, and allocations for each list item |
| A tag on each field, by hand | Fields can be removed | The same bytes, with no library to maintain it |
| **Fields in order, added only at the end** | No tags; one function still both encodes and decodes | A field can never go, and a new one's zero must mean what its absence did |

Only the last was built; the others were weighed on paper. A reader skips what follows the fields that it knows, and reads missing ones
as zero. List items have their length in front, a byte each, so they can grow too. Sealing and opening a report takes 534 to 546 ns,
against 496 to 527 ns in 0.1.0, whose report had fewer fields (`BenchmarkSealAndOpen`, three runs each on a busy 32-core VM).

A message cut short now decodes where it used to be refused. The seal's tag covers the whole datagram, so no such message is acted on.

## Hardware in rosters

A member carries its range and timing only where they differ from those of the member before it. For 256 nodes:

| Hardware | Bytes |
|---|---|
| none | 7,248 |
| one kind | 7,440 |
| different for every node, which is what sending it for each would cost | 13,452 |

## A mix with 0.1.0

An old agent knows nothing of settling times, so talking to it would not be safe. The datagram's version is therefore 2, and each side
ignores the other. A peer is named as of another version only if its tag verifies; otherwise any stray datagram could send an operator
looking for a machine that was never upgraded.

Checked with real processes: 64 nodes under 0.1.0 at a cap of 150 kW, some roles then upgraded, and the cap lowered to 100 kW at once.
Settings were read from the devices when the lowering was reported enforced.

| Upgraded | Enforced after | Settings | The mismatch is named by |
|---|---|---|---|
| roots | 4.7 s | 76.8 kW, the floors | status, roots' logs |
| roots, manager | 4.7 s | 76.8 kW | status, roots' and manager's logs |
| roots, agents | 4.6 s | 76.8 kW | status, roots' and agents' logs |
| manager | 4.7 s | 76.8 kW | manager's log |
| agents | 2.9 s | 76.8 kW | agents' log |
| manager, agents | 4.7 s | 76.8 kW | manager's log |
| all | 0.3 s | 99.9 kW | |

The last row found a fault: status went on naming the manager for 15 s after its upgrade. A good datagram from the same address or name now
clears the warning.

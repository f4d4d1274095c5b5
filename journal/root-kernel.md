# A kernel in the root, and sharing beside it

**Problem.** `hard/striped` has 2,100 circuits that each span enclaves. On a busy host it misplaced 9.65%, held an election with no fault, dropped 989 nodes and broke `reuse`.
The simulator, where work takes no time, scored about 1.9 on a smaller copy. So the policy was right, and late. The leader's profile was 28% dividing, 15% reading curves, 13% summaries and 10% offers,
all on the loop that also sends heartbeats. And thirty calls in twelve files changed a ledger, so nobody could say what a late policy might break.

## Where the policy runs

| Design | For | Against |
|---|---|---|
| Slices on the loop | One goroutine | A division goes from the inner circuits outwards, and the books change between two slices. Each slice would need to check what the last had assumed |
| Fewer circuits: merge nested parts into one | Less work everywhere | Stripes do not nest, so it does nothing for the case in hand |
| **A goroutine, one division at a time** (77b37ce) | The loop only copies what has changed, and takes targets back. The simulator runs it in line, or late, by its seed | A copy of each changed curve, and targets that are one division old |

The first two were argued and not built. The same code with `Config.Divide` left out divides on the loop.

The kernel, `root/offers`, takes any target: it clamps it, scales all down if they exceed the headroom, and raises only into free watts. So a lowering does not wait for a division.
The seeds starve the division for seconds, and replace its answers with nonsense. That replaced the `--hostile` flag, which had to be asked for.

## Less work

A goroutine mends only the dividing. Offers, summaries and log lines stay on the loop, and each followed the number of parts. Simulator, 1,200 nodes with stripes, one change at a time:

| Change | `misplaced_pct` | Offers a second | Summaries a second | Lines logged a second |
|---|---|---|---|---|
| Before | 1.87 | 14,555 | 2,888 | |
| Lines rest once the log, the manager and the target agree; offers and summaries leave those out | 1.89 | 3,250 | 1,892 | 11,215 |
| The largest surplus pays first for a part that lacks room (9cb5296) | 1.80 | | | 9,573 |
| Half of a circuit's spare room is offered to nobody (8acf0fb) | 1.78 | 2,497 | 1,352 | 5,767 |

The last is a real trade-off, and 9cb5296 is its other side. A circuit that does not bind used to give all its room away, so each raise of one part needed a cut of another, two offers and two log lines.
With half unoffered most raises are one line. The cost would be parts that lack room for a burst, and it did not show. Giving all of the room but taking none back until needed logged 7,480 lines,
and giving 30% about as many as half.

With no circuits at all the score went from 1.91 to 1.94, which is within what a seed moves it.

## What failed

- **A tolerance on parts' targets,** of 1% or 3%, logged 9,392 and 9,255 lines for 9,573. The changes were not small. They were large and needless, which the unoffered room then showed.
- **Coarser news of parts' curves** from the managers gained nothing either.
- **The cold start** changes every part at once. With 9,303 circuits that one turn held the loop for 223 ms. A division now changes at most 2,048 parts (b92e8c9).
- A test of offers with several pages stopped having any, once offers left out resting parts. It passed all the same. It now lowers every circuit, and fails without its rule.

## The result

**A new leader's first steps can still be too long.** Under the race detector on a busy host, a test cluster of 250,000 nodes elected a leader about every two seconds, four times running. Each logged its election over a second late.
Six quiet runs of that test passed, and the one whose log was read had no such election. `giant-peak`'s needless elections may be the same. It is not mended.

378762a and 541ef50, alternately on 32 cores, three runs each. Elections include any at start-up, but for the first.

| | `misplaced_pct`, 541ef50 | Elections | Drops | `misplaced_pct`, 378762a | Elections | Drops |
|---|---|---|---|---|---|---|
| `hard/striped` | 11.24, 6.58, 5.43 | 9, 5, 9 | 178, 0, 0 | 2.04, 2.05, 2.18 | 0 | 0 |
| With a core for each root | 3.78, 8.46, 7.51 | 5, 3, 1 | 0 | 2.40, 2.66, 2.27 | 0 | 0 |
| With 9,303 circuits | 24.59, 20.24, 14.22 | 25, 23, 17 | 38,682 to 62,421 | 2.23, 2.05, 1.99 | 1, 1, 2 | 0 |
| Those, with a core for each root | 24.55, 11.30, 17.17 | 30, 20, 18 | 19,884 to 61,558 | 3.29, 2.92, 3.08 | 1 | 0 |
| `lone-manager` | 0.72, 0.61, 0.54 | | 0 | 0.99, 1.17, 3.36 | | 0, 0, 8,558 |
| `deaf-managers` | 0.63, 0.52, 0.46 | | 0 | 0.53, 0.53, 3.64 | | 0, 0, 9,739 |
| `slow-leader` | 1.71, 1.24, 1.25 | | 0 | 1.34, 1.35, 1.30 | | 0 |
| `distant-roots` | 4.96, 4.75, 4.76 | | 0 | 4.57, 4.50, 4.57 | | 0 |

The 9,303 add stripes of 2 and 4 nodes, and three of 3,200. The leader's loop never waited over 47 ms in their unpinned runs, and in one more run, on a busy host, both elections came before time zero: 0.7 and 3.4 s after the first, while nodes joined. So making that many circuits and their parts still holds the loop too long.
In the third round two separate clusters' leaders both waited 17 to 20 s, so we take that for a stall of the machine or its disk. The lone manager was already at 0.92 before the kernels, with its [forecasts](crowded-machine.md).

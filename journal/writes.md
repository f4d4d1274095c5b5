# Trading writes against misplaced watts

**Problem.** The water level moves with every small job's swing. Following it exactly rewrites 7,000 throttled nodes hundreds of times a second, and a
write costs about 16 µs of a manager and 20 µs of an agent, mostly in the kernel.

**Choice.** Shares move in steps, and each node has a fixed offset within the step. A level that moves by a tenth of a step then moves a tenth of the nodes,
and the sum still follows it closely. The rule keeps no state and is monotonic, so one search finds the level at both the root and the manager. Each
also keeps its level while the unused watts stay within a small slack.

`simulate score`, `halcyon-day`, first version, one change at a time:

| Change | `misplaced_pct` | grants a second | summaries a second |
|---|---|---|---|
| none: step 24 W, slack 1.5 W a node, a pass each 1 ms | 0.28 | 105,000 | 4,400 |
| step 48 W | 0.34 | 76,000 | 4,400 |
| step 96 W | 0.55 | 61,000 | 4,400 |
| slack 3 W | 0.30 | 92,000 | 3,000 |
| slack 6 W | 0.34 | 81,000 | 2,500 |
| a pass each 3 ms | 0.31 | 94,000 | 3,400 |
| a manager spreads a surplus at once, without waiting for the root | 0.28 | 125,000 | 4,500 |
| steps of spare watts 256 W, not 96 W | 0.28 | 102,000 | 4,600 |

We kept the fine steps, because `misplaced_pct` is the main measure. That is why a manager core serves fewer nodes than it could.

## What failed

- **Spare watts only on grants that go anyway** (517382a). It saved 4% of the grants and was worse: 0.55 against 0.53 on `dense`, and no better elsewhere. Spare
  watts at the node absorb its next probe, which we had not counted.
- **Rounding a want down.** Steps at the root and slack at the manager could each leave a node a few watts short of its probe. It then never showed that it wanted
  more, and stayed hundreds of watts short for good (855d0e5).
- **Constants in plain watts.** They suited Halcyon's 1,900 W range. On `small-day` with every power divided by ten, the loss was 1.26 against 0.32. Scaled by the
  hardware's range, it is 0.34.

## Details beyond the manual

While datagrams keep coming, a manager takes them in turns 2 ms apart. It keeps its sums up to date, so a pass looks only at the nodes that something has happened to.
To save writes, shares follow the level in steps that neighbours take in turn: 1/36 of a node's range if it has an agent to itself, and down to 1/100 where
nodes share an agent's datagrams and their manager has few of them. At a level that has stood for a second, every node has exactly its share, and so at once in a small circuit whose steps would leave part of its limit unused. Each level leaves a small slack unused, but the root leaves none if that would cost the nodes at the level 2% of their ranges. A manager
waits up to 20 ms for the root before it spreads a surplus or a shortage over its own nodes. When all nodes start from their floors, none gets
more than an even share until the rest have answered, for at most two `settle`s. When managers wait 150 ms or more for the leader, an enclave keeps its share through dips
of three to six round trips. The constants are in `internal/policy/allocate/tuning.go`.

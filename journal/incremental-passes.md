# A manager that works only on what changed

**Problem.** All managers together used 3.86 cores on `halcyon-day`. Each pass rebuilt its enclave's pool and walked it about ten times, up to 1,000 times a
second. They also changed 105,000 settings a second, and each change is a grant and, if it is a cut, an acknowledgement.

## The pass

The pool now lasts from pass to pass, with its sum at the present level and its histogram kept up to date. A pass looks at a list of nodes that are awake,
and a sweep every 25 ms catches what only time changes. A change of level still walks the pool. We planned an index to avoid that, and did not build it:
afterwards the search was 2% of a manager's profile, and system calls 52%.

The simulator's scores did not move (`small-day` 0.34 before and after). With datagrams shared by an agent's nodes, the managers fell to 1.42 cores.

## Fewer changes

We sorted the changes by cause. 73% were single 16 W steps of throttled nodes, and seven in ten of those came within 40 ms of the node's last change.
Simulator, four days of 960 nodes, one change at a time; changes and datagrams are for each node and second:

| Change | `misplaced_pct` | changes | datagrams |
|---|---|---|---|
| none: step 1/120, slack 0.05%, band 0.2% | 0.280 | 10.4 | 18.8 |
| step 1/60 | 0.325 | 6.7 | 13.7 |
| step 1/30 | 0.417 | 4.7 | 11.0 |
| a manager's slack 0.2% | 0.307 | 8.5 | 16.2 |
| the root's slack 0.2% | 0.323 | 9.6 | 17.7 |
| a pass each 4 ms | 0.325 | 9.2 | 17.0 |
| a rebalance each 10 ms | 0.315 | 9.3 | 17.1 |
| band 0.6% | 0.280 | 12.1 | 21.2 |
| **no band** | 0.282 | 8.8 | 16.5 |
| **no band, staggered steps** | 0.263 | 9.2 | 17.1 |
| the same with step 1/60 | 0.300 | 6.1 | 12.9 |

- **The band** let a manager's level stray from the root's, to answer a local change at once. The root then spread the same change over the machine, so
  the local nodes were written twice. It bought nothing, and three special cases went with it.
- **Staggered steps.** All nodes had the same grid and differed in when they stepped, which leaves a node up to a whole step off. With a grid of its own
  it is at most half a step off, and the mean shortfall is an eighth of a step, not a sixth.
- **Neighbours step together,** in roster order rather than by the golden ratio, so that their grants share a datagram.
- **The step** is the one strong lever, and no single value suits both ends. At 1/100, `halcyon-day` (ten nodes to an agent) scores 0.24 on a 30 s day;
  at 1/32 about 0.39. With an agent to each node, 1/100 costs over 14 datagrams. Loss rises with the step and datagrams fall with it, so the best step goes with the square root
  of what a change costs, and the manager takes that cost from how many nodes share an address. A real machine has an agent to each node, so `small-day` is the figure to expect there.

## Not built

- **A few nodes that absorb the jitter** while the rest stay put. The loss is linear in watts, so this gains only if most moves of the level are soon undone.
  They are not: steps fell as 1/step^0.9 from 16 W to 60 W, as they do for lasting moves.
- **Steps that ride on renewals.** The level has to be met within milliseconds, so there is rarely anything to carry when a renewal comes.

## What went wrong

- A slack of one step in every pool, to end searches early, left 40 to 170 W unused in the seeds' machines of five nodes. Only spare watts have it now.
- Without the band, a small pool that no level suits exactly was always out of patience, and spent a freed reserve on one slow node. The wait now starts with each change.

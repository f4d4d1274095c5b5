# What would a cap cost a site?

A replay of a real log in the simulator took 88 s for 30 days and one cap. Its throttled jobs ran no longer, and its score judged the controller. `wattlease plan` models the queue instead.

## The design

Time moves in steps of at most a minute. Jobs start in the log's order, with EASY backfill. A job's demand follows the work that it has done, so a slowed job goes through the same phases later.
Watts are shared by the cluster's own code, over groups of like nodes, so a step costs by its jobs and not by its nodes.

## Speed

A year of Theta's 23,911 jobs, scaled to 9,600 nodes, at six settings and two uncapped ones. The machine was busy, so CPU time varied.

| | A year | Ten times the log |
|---|---|---|
| Sharing at every step | about 10 CPU-s | 84 CPU-s |
| Sharing only when a demand has changed, with the same results | 2.2 to 5.8 CPU-s, and 4 s by the clock | 21 to 29 CPU-s, and 18 to 24 s |

A slack of 1 W a node in the search for the level saved 15% more. It biased the withheld energy, and was dropped. A month of 600,000 jobs with measured power takes 84 CPU-s.

## Accuracy

- With slowing off, the withheld energy on ten drawn days is 0.997 to 1.029 of the ideal's in the audit. On `lockstep-day` it is 0.71: the model knows no barriers. It refuses a machine with several types of node.
- A sweep of limits on Aurora's nodes was compared with the curve, taking their idle draw to be 1,214 W. The default of 1 misses the measured speeds by 0.095 (RMS), the best exponent, 0.9, by 0.091, and 0.5 by 0.162.
  With an idle draw of 800 W the best is 1.22. Single programs are off by up to 0.15 either way, so the default stays.

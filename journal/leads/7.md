# Suspected wrong answers of limits, previews and plans

| Suspicion | Outcome |
|---|---|
| Under a ramp, the draw over 10 ms rises far faster | Only read, and [not measured again](../band.md#steepest-rises). `first-dip` and `short-dips-swing-past-band` show such rises |
| Under a ramp, watts in transit hide a fall, and a few outages swing by 500 W | Only read |
| With a ramp and a hold, a second takeover costs other nodes their watts | [Fixed](../bugs/ramps/hold-under-ramp-floors-others.md) |
| A long list of jobs can be applied in part, or start jobs despite a 429 | Only read. Since [an earlier fix](../bugs/slurm/refused-list-starts-jobs.md) the answer is then 504, which leaves the outcome open |
| Previews of a list, of a daily limit and beside a stray's overdraw are wrong | [Fixed](../bugs/operators/suspected-wrong-answers.md) |
| The preview of `ramp set` said 10.54 MW for 9.8 to 10.4 | Not measured again. [Its model](../bugs/operators/ramp-preview-hides-loss.md) has changed since |
| `plan` and watching understate what parallel or swinging jobs lose | Only read. The plan's model still knows no barriers |
| `lab import` grows the machine at the end of summer time | Did not reproduce. Two weeks of 9,600 nodes across that change gave 9,600, with and without `NodeList` |
| `plan` counts a whole minute for a short job | [Fixed](../bugs/operators/suspected-wrong-answers.md) |
| `plan` takes any column with `node` for one node's | [Fixed](../bugs/operators/suspected-wrong-answers.md) |
| `plan` takes Eagle's `avg_power` for the whole job's | Only read; it does, and says so. The public sample of Eagle's jobs has no such column, so its meaning was not confirmed |
| `job check` passes nodes that `node on` would refuse | [Fixed](../bugs/operators/suspected-wrong-answers.md) |
| `why` misreports a floor above a job's maximum | [Fixed](../bugs/operators/suspected-wrong-answers.md). Such a floor is still accepted, and wins |
| `limit show` says "met after 35s" of an unmeasured start | [Fixed](../bugs/operators/suspected-wrong-answers.md) |
| `draw before` is `?` after `limit set`, or after an election | [Fixed](../bugs/operators/suspected-wrong-answers.md) for `limit set`. The election was only read: a new leader has no earlier seconds |
| `circuit list` gave a margin of "at least -5.9kW" under an enforced limit | Only read. That is a lower bound, which counts silent nodes at the most that they may have |
| `--days mon-sun` lists an end | [Fixed](../bugs/operators/suspected-wrong-answers.md) |
| Two managers with one id replace each other's draws | [Fixed](../bugs/operators/suspected-wrong-answers.md) |
| A notice that leaves the queue late is saved but gets 504 | [Fixed earlier](../bugs/access/flood-leaves-notices-in-doubt.md) |
| Answers are slower at 100,000 nodes and more | Not tried |
| An overdue change's age is too low | [Fixed](../bugs/operators/pending-outlives-history.md) |
| A job's parts after a missing one are not named | Only read. They are now found by their prefix |

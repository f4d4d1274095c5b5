# The shorter manual disagreed with itself, and had lost some limits

**Found by** a reading of the manual against the list of promises, by a model.

**Cause.** A page for operators gave the usual case as if it were the only one, and the reference gave the other.

| The two statements | Outcome |
|---|---|
| A priority lasts until a job ends, or is suspended | The product [keeps the first](../slurm/suspension-drops-operators-priority.md) |
| Roots may be 250 ms away, or 200 | It kept the first already. `TestADeathUnderDistantRootsCostsNoLease` now has 249 ms too, in the simulator |
| `feed` assumed a `write` of at most 2 s, and then said nothing | The margin follows the true time of a lowering, so the promise holds without it |
| A root that moves is found, or must be added again | The first holds for a host name, and the second for another entry in the cluster file |
| A BMC's lowering takes 5 s, or more | More, if its `write` is over 2 s. A write that is under way must land first, so no agent could do better |
| A disobedient device shows in 2 s, or 15 | 15 on a BMC, whose `write`, `settle` and `sample` alone take 10 s |
| A recovery waits 16 s, or 12 | 12 s after the last new agent, which is usually 16 in all |
| A cut-off hall goes to its base, or keeps its loan | It keeps its loan if all its nodes keep their settings, which is what those are for |
| A TTL needs 12 s more, or 16 | 10 s and the longest `settle` |

**Lost limits.** A script listed the sentences of the longer manual that bound something and shared few words with the shorter one. About 190 were read, and 16 that still hold were put back.

**Test.** None reads prose.

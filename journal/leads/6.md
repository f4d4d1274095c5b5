# Suspected breaks of reuse

All runs are simulated unless they name a script.

| Suspicion | Outcome |
|---|---|
| Parallel jobs stay short of watts after a takeover, an outage or a cut, or across halls | After a takeover or an outage it did not reproduce: 4 seeds each on `inband` and `bmc`. After a cut on `bmc` it is open, in 2 runs of 8, with no script. Across halls on `bmc`, 1 of 16 broke `reuse` |
| A parallel job loses 11% of its work on `bmc`, or with rises and dips | Still so: 48 drawn ones lose 8.6%, and [5 break `reuse`](../bugs/sharing/room-for-jobs-that-do-not-wait.md#figures) |
| `bmc-day` on 9,600 nodes owes a job for 10.3 s | Not tried |
| Parallel jobs on `inband` keep 2 to 4% of the cap unused | Reproduced: the search for hidden peaks takes their waits for a fast swing. [It now ignores leaps](../bugs/sharing/room-for-jobs-that-do-not-wait.md), but a noisy job with steps of 50 ms still breaks `reuse`. No script |
| Small parallel jobs on `bmc` are owed 19 to 27% | Open: `unhinted-pairs-stay-slow`, and jobs of four nodes too. Fixed for hinted ones |
| The halves of a job swap roles on `bmc` | `halves-take-turns` passes. No other form was tried |
| A job with `--min` takes 20 s to reach it after a rise on `bmc` | Not tried. `reuse-after-a-slow-rise`, which has no minimum, passes |
| `loners-bmc-32421`, `wander-bmc-32423` and some seeds break `reuse` | The first did not reproduce on 4 seeds. The second broke it on 4 of 4, and [now on none](../bugs/sharing/room-for-jobs-that-do-not-wait.md). Seeds 400000000809 and 93000925 pass, but may play other stories by now. [Seeds 1 to 4,000](../bugs/sharing/lowered-share-caps-node.md) were run |
| A queue of floor changes, a long round trip or odd files break it | Seed 400900141237 passes. The rest was not tried |
| A real node whose parts have no flag is raised again and again | Not tried |
| Some mixes of minimums, maximums, circuits and holds are over the line | Not tried |

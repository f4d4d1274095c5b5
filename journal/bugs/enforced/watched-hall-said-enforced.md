# Five changes over watched nodes were called enforced

**Found by** a model that had written neither watching nor halls, with guards on trees of plain files. Two watched nodes drew 6 kW. `job start --max 2kW`, `job set --max 1.5kW`,
`site join` under a cap of 5 kW, `hall base east 2.5kW` and `site leave` each answered "enforced".

**Cause.** `limitsWatched` lists the kinds of request that set a limit, and lacked those of jobs' ranges and of halls. Notices never passed through it.

**Fix.** All five now end as watched. A start that is not in the history is judged by its job, for as long as that runs.

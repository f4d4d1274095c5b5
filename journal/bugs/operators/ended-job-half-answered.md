# `why` and `job show` missed parts of a job

**Found by** an independent test of the clients, by a model.

| how it showed | cause | fix | test |
|---|---|---|---|
| `why` saw no throttling of a requeued job that had been throttled for 8 s of 13 | It read only the last run | It sums the job's own runs, up to the last 20, and says how many | `TestWhyCoversAllOfAnEndedJobsOwnRuns`; `why-forgets-earlier-runs` |
| `job show 50` said that no such job had run, though `50+0` and `50+1` had | Records are kept by the parts' ids | The error names the parts, as does that of `why` once they have ended | `TestAHeterogeneousJobIsNotCalledUnknown`; `het-job-not-found` |

**Left.** The parts are looked for in order from `+0`, up to the first that has no record.

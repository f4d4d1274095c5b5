# What each bound forgets

**Problem.** Several bugs of 0.6.0 were bounds that dropped something with no word. The rule is that past a bound, either the request is refused, or the bill has a gap and `status` says why.

A model listed the constants of the root, the manager, the node and the operator's tools whose names begin with `max`, `most` or `kept`, and read the uses of those that drop, fold or truncate. Bounds with other names were not searched for.
Those that only refuse a request, or drop a message that is sent again, are left out here.

| Bound | Past it | Silent? |
|---|---|---|
| The book's `mostWeight`, `maxDatedStays`, `maxOwed` | A gap, and `bills_incomplete` | No |
| `maxStays`, `maxSlices`, `maxTaken` | Counted time is folded. A later date leaves more of a gap | No |
| A day's `maxBytes` | The day takes only totals, and `bills_incomplete` says so | No |
| `maxNames`, `maxRows`, `maxNamed` | The rest are summed in one row | No |
| `maxPeriods`, `maxTallies`, `maxLooks` | More of the past is reported as unknown | No |
| An agent's `maxStints` and `maxStretches` | A late question gets a gap | No |
| Kubernetes' `mostKeptStints`, Slurm's `mostSuspended`, `mostDated` | A gap is not filled by dates | No |
| `maxDeferred` | A resumed job is found by the next list, whose totals give it its time | No |
| `maxEndings` | More sessions end than were named | On the safe side |
| `maxWrites`, `maxCuts`, `maxFalls` | The rest count as the highest, or the latest | On the safe side |
| `MaxHistory`, `MaxEvents`, `MaxSpells` | The oldest go | The manual gives them |
| `MaxJobParts` | An enclave's smallest jobs are balanced only within it | Yes, but it costs only work |
| `maxMissedStarts` | Starts were not dated | It was, and is [gone](bugs/bills/long-names-block-every-list.md) |
| `bytesPerJob`, `MaxBody` | Every list was refused, for good | [Fixed](bugs/bills/long-names-block-every-list.md) |
| A BMC's `maxMembers` | Limits and sensors were missed | It was, and is [gone](bugs/machines/long-collections-are-cut-short.md) |
| `maxBindings` | A count that comes over 64 changes late has the cap or an unnamed limit as its cause, [whichever lasted longer](bugs/bills/forgotten-limit-passes-for-the-cap.md) | Partly |
| `maxEndedSpells` | A count that comes over 128 spells and two minutes late may misname its cause. Its energy is right | [No longer](bugs/bills/three-bounds-were-silent.md) |
| Half of `mostWeight`, for kept records | The oldest are not corrected, and dates add no job before them | No longer |
| Kubernetes' `mostShares` | Shares are rounded, by about 0.5% | Yes, but within a bill's 1% |
| Kubernetes' `mostSteps` | A job's changes in an outage are dated in longer steps | **Yes** |
| `usualWeight` and `Memory` | Dates correct nothing earlier. A job that a list starts or ends there [has a gap](bugs/bills/months-end-forgets-an-outage.md) | The manual gives them |

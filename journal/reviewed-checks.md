# Reviews of changed tests and checkers

A test that is wrong may be replaced only by one as strict. These are the verdicts of a model that wrote none of the changes. They rest on reading, unless a run is named.
They cover changes since 0.4.0; [the leads](leads/checks.md) have older ones. Added tests are left out.

## Looser

| Change | Verdict |
|---|---|
| `sim`: `reuse` counts a device that nothing can test at its highest setting (`cannotProveItself`) | It excuses a broken promise, now for at most 5 minutes. `trial-strands-watts` is the expected failure |
| `trial-strands-watts` dropped three seeds that had come to pass | They are back, and pass |
| `audit --watch` in a hall goes by a device's label | Stricter for a node that the hall never listed. Looser for one that is off, if its agent knows every root by another address. Not mended |
| `train`: networks are scored with `NoRoom` | The networks face the bound and workload of 0.4.0. With room, the slow one loses 0.956 of an untrained one's loss, against a bound of 0.95. That is a score, and no promise |
| `TestSwitchingANodeOnIsChargedForTheJobsThatWaitForNodes` is gone | It went with [a fix that was undone](bugs/roots/node-on-is-charged-too-little.md). 0.4.0 had neither |
| promises.md: "A floor that is raised while its node hangs … is reserved only when the node answers" | It also weakened `node on`, which is [mended](bugs/enforced/node-on-skips-a-raised-floor.md) |
| `TestACopyDoesNotDeposeAHallThatHasLeftAndStillTalks` swapped its case for another, and then became a test of the leader alone | The simulator plays both cases again, beside that test |
| `spotchecks_test.go` is gone, and promises.md says that no sensor vouches for a node that wants less than its setting | They went with a fix that was undone. 0.4.0 had no such sentence, so it describes an open bug. `overdraw-in-a-long-dip` and `takeover-skips-spot-check` still demand the right answer |
| The manual lets a trial strand watts, lets room break `reuse` on 2 of 55 `bmc` machines, and says that a dead root stops bills in an upgrade from 0.3.0 | Each describes a bug, and fixes none |

## As strict, or stricter

| Change | Why |
|---|---|
| `audit`: `reuse.go`, `samples.go`, `score.go` | A synchronous job excuses only itself, and the machine's sum while it runs. A hung node's watts are owed to nobody, as the promise says |
| `audit/outcomes.go` | A request's lowerings are room for its raises. The floors in the devices must still fit the ledger at every instant |
| `reuse/gauge.go`: the lead of a job in lockstep is owed to nobody | The manual only permits that lead. The job is still owed its pace |
| `audit --watch` passes settings with no deadline | Only if the roots list the node as `keep`. If they do not list it, the look is not judged, and the exit code says so |
| `sim/check.go`: a leaving hall's cap follows its base | Each such fall has the time of a lowering |
| `sim/check_floors.go`: `node off --spare` | It counts as a plain `node off` only for a machine that is losing its lease |
| `sim/check_floors.go`: levelled floors | A limit must fit the floors both before and after the lowerings. The new rule caught [a fault of that very fix](bugs/enforced/cap-leaves-no-room-for-a-raise.md) |
| `sim/check_site.go`, `storm_site*.go` | It sums more halls, and keeps caps through a restore. Its new excuses cover only halls and times that had no check |
| `sim/billing*_test.go`: an end that only a list dates | The rule applies only to dates that the generator did not withhold before. Nothing after the true end may be billed. "Only a file has it" demanded the bug, and now has its neighbour's bounds |
| `TestASettingThatIsKeptThroughAWrongNodeOffIsReservedOnceHeard` | It demands the same reserve, never less than the setting afterwards, and the floor in the end |
| `TestAReadingSaysHowMuchOfItStandsInForFailedSensors` | It demands an exact figure, and 0.4.0 did not have it |
| `removed-hall-stalls-node-off` uses real processes in place of a seed | `removed-hall-stalls-replaced-nodes` has the rest of the seed's story. Both were run: wrong on 0.4.0, and right now |
| `cluster/{cache,edits,roots}_test.go`, `client/rehearsal_test.go` | A removed address may be asked, and must not be believed. They try more cached lists |
| `TestALimitForAllSevenDaysHasNoEnd` | `TestALimitForAllSevenDaysRepeatsAndHasNoEnd` took its place, at the API |
| `consensus/loss_test.go`, `requeues_test.go`, `repeated-revocation-misses-circuit` | More cases, or fewer accepted answers |
| Three scripts in `faults/machines` wait until both nodes are above their floors | Only the set-up changed |
| Two rules of `cmd/simulate`; `aliases_test.go`, `manager/roster_test.go`, `datagram/roots_test.go`, `pace_test.go` | They follow the source, and assert the same |

# Leads on checks that were loosened

## Tests and checkers

| Suspicion | Outcome |
|---|---|
| The audit lets any unhealthy time excuse a late lowering on nodes with holds | Narrowed. Only a hang counts, for as long as the hold lasts. With `keep`, so do the node's own silence and an outage of its own hall (`TestOnlyAFaultThatKeepsSettingsExcusesALateLowering`). 1,500 drawn scenarios with a lowering and one or two faults pass in the simulator |
| With holds, the simulator's excuse after a restore has no bound, and switches off the check of named limits | Narrowed. It must have ended when the machine is to have been found, and limits are checked whatever it says. No seed had drawn both a hold and a named limit; those from 440,000,000,000 do. Of 3,000, one misses `reuse`, beside a device on trial. Running 3,000 seeds with holds also found [four](../bugs/enforced/woken-node-goes-on-trial.md) [bugs](../bugs/enforced/node-on-skips-a-raised-floor.md), now [all](../bugs/enforced/cap-leaves-no-room-for-a-raise.md) [fixed](../bugs/leases/word-to-fall-renews-a-lease.md) |
| A simulated node hangs only as long as its hold allows, and the operator power-cycles a stuck copy | Only read. The first is the promise's assumption. The second hides the open `renumbered-held-node-stays-at-floor` |
| A refitted or a forgotten machine is not counted | Only read. Both lie within the assumption that operators say what is powered, and end once the machine is heard |
| One synchronous job switches off the first rule of `reuse` | Only read. That had been [narrowed](../reviewed-checks.md) |
| The simulator excuses found floors, slow nodes and fast clocks, and leaves out daily limits, signatures, `--without`, real sizes, and holds under ramps | Not changed. The 5 s for found floors are the promise's own. The rest was not tried |
| The audit excuses sums during a node's fault, and judges no named limit | Not changed. `reuse` is promised only while nothing has failed. Only the simulator checks named limits |
| CI takes any failure of an open script as expected, and runs no fixed one | Only read. A deterministic script must now exit with 1. Fixed bugs' scripts still run only by hand |
| Four packages have no race detector, and rapid has one seed | All 14 packages that use rapid passed with a fresh seed. `root/state` does start goroutines, for snapshots |
| CI only logs what a stalled host could explain, and uses tmpfs | Only read, and true. `on-time` judges those, on an idle host |
| The upgrade test's cap was raised to 340 kW, and its steps halved | Restored to 300 kW and 10 kW. It passed 8 times of 8 with `-punctual`, and 20 of 20 without it while its processes were stalled at random |
| Outages 50 ms apart miss one that swings a ramp | [Fixed](../bugs/ramps/outage-of-one-lease-swings-ramp.md). Of 6,000 outages 1 ms apart, 4 failed. Watts that were just cut rightly count as no low, since the cap makes a cut come first |
| The test of a rise with no flag runs one seed | Open: `lone-rise-on-a-noisy-sensor`. 4 of 300 seeds wait 10 to 11.2 s with a noisy sensor, and none with a long window. No fix was tried |
| The work that a job in lockstep may lose went from 4 to 6% | Open: `lockstep-job-with-dips-loses-work`. It loses 4.7%, and the test now allows 5. No fix was tried |
| `slow-handover-swings-ramp` measures the draw, and not the settings | The promise is about the draw, and the script passes. A stall of 250 ms was not tried |
| `restore-bills-lost-notice` moved its backup | The original case, `restore-loses-every-list`, passes |
| `halls/judge.py` sees no hangs, slow devices or drift | Only read, and true. Only the simulator has those in halls |
| Three scripts name seeds, which shift | Only read, and true. `ramp-in-seeds` also runs its races as scripted tests |
| A benchmark leaves its first call untimed, and a bound on CPU became one on bytes | Only read. The benchmark asserts no time. The bound is looser, as work that allocates nothing passes it. It was not restored, since a crowded host failed it |
| The billing cases expect 1.5 s less | Only read. It is looser, and was not restored: a grant cannot show that a root led in its last 1.5 s, and billing those paid for outages |
| `old-agent-off` is gone, and two scripts use 0.3.0 in place of older versions | Only read. The upgrade that is promised is from 0.3.0, and `going-back-raises-cap` asserts more than it did |
| `restore-invents-peak` waits 3 s more, and `sync-fails` skips no sync | Both pass. The first reads more of the record. With `SKIP=1` the second injects no fault, and exits with 2 |
| `root/circuits_test.go` expects 800 W | Only read. That is its set-up, and the cut to 500 W is still a cut |

## Promises

| Suspicion | Outcome |
|---|---|
| "A circuit that is under its new limit stays under it" vanished | Restored. `TestACircuitThatGetsOtherNodesStaysUnderALimitThatItFits` passes |
| Sensors confirm only "a lowering" | Restored. The code waits for them in all the cases of the old sentence |
| The 12 probes and the doubled probation vanished | Restored. Each watt's counting once is under "Why the cap holds" |
| What moves and outages cost under a ramp went to the journal | Restored in limits.md; `TestAHarmlessChangeCostsNothingUnderARamp` passes. The end of an outage is the open script above |
| The 1% under drift or a cut vanished from past.md | It had been restored |
| With `keep`, a lowering is met while control is lost only if the kept settings fit it | Nothing can cut a node that nothing reaches. The audit now excuses no more than that |
| Managers that lose the roots in a lowering each cut all that is missing | Only read, and true. They cannot know what the others have cut, and the cap comes first |
| Programs no longer promise to work with any version that only adds fields | Only read. Messages can still gain fields, but only the documented upgrade is promised |
| A ramp's lead gained "2% of one enclave's range" | Not tried, and not restored |
| `reuse` breaks with one manager, and beside noisy jobs or brief peaks | The promise stands. These are open: `one-manager-breaks-reuse`, `reuse-on-brief-peaks`, `low-job-on-crumbs` |

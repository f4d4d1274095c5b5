# Were the checks loosened, and can they fail?

**Problem.** A new estimator, new tallies and the handling of overdraws changed many tests together with the code that they judge. Checks had been loosened to pass
before. So each change to an existing test or checker was read against the contract, and each fix was taken out again to see its test fail.

## Too loose, and mended

| Check | What it let through | How that was found |
|---|---|---|
| A seed with steady demand stopped once its nodes had had their shares for D + 1 s. Every seed began its watch only when the last move was done | 1 miss of `reuse` in 3,000 seeds, beside the 3 that were seen | Either a whole window or an earlier start showed it. Both are kept, and 3,000 seeds take 76 s on three cores, where they took 58 |
| After any change by hand, the audit called every failed promise "not judged" | A sum over the cap gave exit 2, if somebody had also announced a job | By reading. A change now excuses only the promises that it can spoil |
| Two rules that keep a ramp near the devices' settings | No test failed without either. Without one, the end of a fault can let 57 kW jump | Rule removal. Probably the later rule, that a node which takes no grants keeps no share, had made the test's faults harmless. Of 33 faults tried, a few long delays still need both, and one of those is now a test |
| The seeds gave a short job its sensor's whole `error`, beyond what the manual states | Nothing in 3,000 seeds | Taking it out |
| The recount of circuits left out what is set aside | A floor that rose into those watts | It now fails without that rule |

The third shows that a rule's test can stop failing when another mechanism lands. Run the removals after merging, and not only with the rule.

## Looser than before, with good ground

- The held devices' tests lower the cap to 140 kW, not 180, since the others now make room under 180.
- The half failure in which the leader hears no agent asks that the node is served, and not for an election.
- A predecessor's late cut lends its deadline, and the successor's grant falls to that cut. The safety rule is the same.
- The audit does not judge `reuse` under a ramp, which holds watts back on purpose. No scenario can set one.
- A file that is cut off excuses only `reuse`, and the exit is never 0.

## After the kernels, the guard and shadow

Each later change to a test or checker was read, and the rules were removed again on the merged code. No scenario was changed.

| Change | Verdict | Evidence |
|---|---|---|
| The manager's pages drop stale offers before its books do | Blunted, mended | Either guard could go, and no test failed. Each now has a test, and the pages' have removals |
| Targets are scaled to a lowering | Blunted, mended | That hid "a lowering takes the room of raises not yet committed" from a test with one enclave. A new one has two |
| A part's steady want comes first in the guard | Blunted, mended | The test of "targets stay still" moved only the other want |
| Warnings' codes were merged | Looser, mended | A wait for a replaced key passed on the revoked one before it. Tests now await the words too |
| A floor on a machine that the roots have yet to hear of | Looser, mended | The seeds also stopped judging its highest setting |
| The test of moves for balance asks only `AwaitsNodes` | As strict | Placement tests the rest, now through its caller, which could have ignored the answer |
| An offer's pages are tested with an import | As strict | A patch of one part has one page. It fails without the rule, by 1 W |
| The seeds believe a report of a landed cut | As strict | They forget only grants older than one that reached the agent. Without either of two rules, the same 69 and 222 of 500 seeds fail |
| Late word of shadow; overdraws' own random stream; the outage's length; 21 kW for a meter's slip; a failed write's log | As strict | The outage is now measured across roots, and tested there. The write now fails in a real rack |
| `Patient` roots are gone | Stricter | |
| `floor_writes` also wants the node due watts for its delays afterwards | Looser, with ground | Such watts must set out early. The test of takeovers passes by the old count too |
| Three tests allow a record the gap that its agents had | Looser, with ground | They could not pass on a busy host. They no longer see an agent that stalls itself for 250 ms |
| `--hostile` is gone | Looser in the seeds | Without "the entry that lowers the cap lowers the offers", 10 of 598 hostile seeds failed, and 3 of 3,000 do now. Unit tests still fail. See below |
| Tests of inertia, and of naming a first release's root | Gone with their code | |

**Failed: nonsense for a whole storm.** With every policy deranged throughout, that rule's removal broke the cap in none of 600 seeds, and that of "only lowers" in one. So the flag is probably
not what was lost: the kernel's scaling now stands in for the rule. With all rules in place, 2,600 such seeds kept the cap. One missed `reuse`, and two billed a job 1.6 and 1.7% too much. It was not kept.

**On a host with five times more work than cores,** one test of the page failed: leases ran out, and its slow ramp then bound for minutes. In a test of the lab a cap was never done, since
the lab stopped watching 4.6 s after a lowering that may take 7. It now waits as long as the promise does. A third failure was the runner's. When a
process group is orphaned, the kernel continues its stopped members, so agents that a test had stopped took their floors.

## Still open

- The audit believes the ledger about watts that are set aside, so a sound device that was called overdrawn would excuse `reuse`. Only the seeds check that blame.
- The seeds allow a sensor with no window one sample of each step in demand, so they cannot see a wrong bill for a quick rhythm on `ideal`. [Stays](stays.md) has its size.
- After a restore or a change of machines, the seeds judge only a record's length.
- No test bounds the scores of the days or the shapes, which `simulate compare` measures. The old estimator's unit tests went with it. Whole runs test what users see:
  poor sensors, idle nodes that rise, quick swings and regular ones.

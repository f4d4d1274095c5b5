# What the seeded simulator checks, and what it found

**Problem.** The races that matter need three to six faults within seconds of each other. A run on real processes takes
half a minute and meets one schedule. The models that came before the code had found their sixth trap only after hundreds of
thousands of clean seeds.

## Choices

**Check what a node may come to have, not what it has.** A check of settings alone fails only if a bad grant is also delivered,
at the worst moment. The checker reads the wire, and counts each grant from its sending until it runs out or its agent reports
something newer. So the schedule has to get a bad grant *sent*, and no more. A check of settings alone was not built.

**Pause inside a step with a coroutine.** Delaying a step's sends would stand in for a pause in a manager, but not in an agent,
which reads its device between its reading of the clock and its report. A turn runs under `iter.Pull` only while such a fault is
armed, and production code has no hook.

**A log of its own.** The checker applies each entry from the first replica that does, to a state that no crash can take away.
Every other replica must apply the same bytes.

**One engine for scores too.** `simulate score` writes the lab's record in memory and hands it to the same auditor. It needs
about 2 s for `small-day` and 43 s for `halcyon-day`, of which the managers' passes were 16 s and the agents most of the rest.

## Bugs

A seed's story changes with the simulator, so each seed below is for the commit before its fix. Each has a script now.

| Seed | Broke | Cause | Fix |
|---|---|---|---|
| 21 | a node's lease | A draw above what the codec takes made every report malformed | `bcd7370` |
| 2 | `reuse` | A late report from a dead run's port replaced a restarted agent's address, and the manager called the dead port for ever | `d6cbafa` |
| 140 | `cap` | A restore trusted the backup's floors. One raised since stayed on the device, with nothing reserved | `4a12dcb` |
| 280 | `one_enclave` | A node moved since the backup went back to its old enclave without touching its floor | `4a12dcb` |
| 177, 749 | `reuse` | Rounding at the root, or slack in the manager, left a throttled node one step under its want. It probes only on reaching its want, so it stayed hundreds of watts short for good | `855d0e5` |
| 37, 47 | `reuse` | Nodes that reached the roots but no manager had their enclave moved every 4 s. Each successor reserved their watts for 4.75 s, so those were never freed; in seed 47 the reserve grew to the whole headroom | `fc44ff0` |
| 12537, 27684 | `reuse` | A node that reported but never took its new floor was left out of the sharing, and renewed at its old offer for ever | `cc3550d` |
| a script | `cap` | A late claim left the reserve before it entered its node's account. In between, an enclave that was over its offer seemed to fit, so the claim was renewed past the 5 s of a lowering | `22da631` |

## Wrong guesses

- **200,000 clean seeds meant little.** The first such run came after the first five fixes, with three bugs still in the code.
  Two needed a fault that *stays*: every seed had healed everything before it asked for progress. Once some seeds kept one node
  faulty, 30 of the next 2,208 failed.
- **The last bug came from [removing rules](rule-removal.md), not from seeds.** No seed noticed that the rule for late claims was
  gone, so it got a script, and the script failed with the rule in place. The real policy mostly hid it: a root whose ledger is
  over the cap advises a level near zero, so managers cut every node whatever the ledger would allow. It was reachable all the same,
  by a first report that came 5 s late, as one seed showed while an unrelated rule was removed. Seeds now also swap an offer's level
  for the highest, and sieges draw that race's faults together.
- **The first fix for seed 177 treated a symptom.** Taking the root's level whenever it fitted exactly left 20 of 4,664 seeds
  failing, against 20 of 4,610 before: the manager's level never moved towards the root's at all.
- **The scripts for traps 1, 3 and 6 passed with their rules removed,** as first written. Trap 1's race was hidden by the policy
  in the same way; trap 6's needed the restarted node to want nothing; for trap 3 the edit had missed. Trap 6's went blunt again
  when an unrelated change let one call overtake another. Only the removal run shows that, so repeat it after protocol changes.
- **"0.5% of the cap" does not scale down.** On four nodes it is about 40 W, and each enclave may leave one 24 W step unused, so
  healthy seeds failed by 27 to 85 W. The check then allowed 25 W more for each enclave, which
  was [later tightened](promise-check.md#the-simulators-own-checks). The auditor's check has no such allowance.

## Runs

On `30a09bc`, with all of these fixed, 200,000 seeds passed in 215 s on 16 busy cores: 9 ms of CPU each. The next 200,000 passed on
`86648b8`. Along the way, 128 drawn
scenarios of 640 nodes, played in simulated time, passed their audits and met every `expect`.

## Slow devices

**A settling setting counts in full.** The contract asks only that bounds sum to the cap. A seed would break that only if the freed
watts were also wanted elsewhere and the cap was tight. So the checker keeps a fallen setting in the node's account, with its enclave
and its floor, and fails as soon as the ledger lets go of it. Each step also compares that account with the device model's bound.

The first 40,000 seeds with drawn devices found no early reuse in the agent or the manager. They found:

| Seeds | Broke | Cause |
|---|---|---|
| 338 of the first 20,000 | `cap`, `cap_change`, `reuse` | A restore took the cluster's default range for every node |
| 3 | `cap` | A restore waited only for the settle times that the backup knew of |
| 13 | `floor_drops` | [Two waits](drivers.md#what-slow-devices-broke) that were longer than a lease |
| 113 | `reuse` | The first estimator's margins and probes, and an allowance that was too tight |

200,000 seeds then found one early reuse, in 2 of them. An agent forgot a write once its deadline had passed. Such a write can still land
and set its *floor*, so a later lowering of that floor was acknowledged while the old one settled (`779d852`).

The allowance in the table's last row took the greater of a tiny machine's rounding and the promise's 0.5%. On a sensor with no flag the 0.5% is needed for
margins, so the two now add up. On `ideal` it is unchanged.

**One player.** The simulator and the lab each read a scenario their own way. The simulator started the jobs of time zero one by one,
could end a job before its start was saved, drew any follower, and restarted a process during its pause. What a scenario means is now in
`internal/verify/player`. One loop for both was not built: the lab's waits are goroutines, on several machines, and the simulator's are
events that must replay exactly.

## Not covered

Signatures and replay windows, the shells' sockets and bbolt, overload, roots started with `--without`, and enclaves of real
size. Seeds never lose a majority of disks. Their faults are those that someone thought of.

## Details beyond the manual

| Kind of seed | About | What is asked beyond safety |
|---|---|---|
| A storm: rounds of faults, each begun by a dangerous message such as a cut or a claim | 4 in 10 | Full service once it ends |
| A storm that leaves one node faulty, and often a manager down | 2 in 10 | All other nodes get their shares meanwhile |
| A storm in which nodes are switched on twice, booted for a test and switched off again, and changes are partly undone | 1 in 10 | Full service once it ends |
| Nodes have holds, which change, and hang among all the other faults | all seeds from 400,000,000,000. From 450,000,000,000 the nodes have guards that watch or enforce, reboot, and lose sensors | The same checks, but that a lowering over nodes which may overstay binds only once it is called enforced |
| A machine is copied. Cuts, takeovers, restarts and changes of floors then hit the two for up to 45 s. All seeds from 500,000,000,000 draw this | under 1 in 10 | Both keep their floors reserved, and an overdraw of either is seen though it is cut off from the roots |
| A meter that climbs, a ramp, or caps and floors in steps, while a node is switched on; half of them in a storm | 1 in 10 | With no storm, each change has an outcome within 5 s and twice the slowest device's delays |
| Devices that ignore their grants, and then one failure | under 1 in 10 | The draw fits every limit, and no cap is called enforced |
| The five or six faults of a known race, at drawn times | under 1 in 10 | Full service once they end |
| One failure in a busy cluster | under 1 in 10 | No lease runs out |
| A half failure: a manager or leader that is slow, lossy or cut from some peers | under 1 in 10 | No lease runs out, and `reuse` holds while it lasts |

| In `internal/verify/sim` | Scripts |
|---|---|
| `traps_test.go` | The known races |
| `found_test.go` | Bugs that seeds found |
| `slow_test.go`, `ranges_test.go` | Slow devices, and ranges that differ |
| `probes_test.go` | Steady loads, probes and margins on poor sensors |
| `circuits_test.go` | Circuits that are added, lowered or restored during takeovers, moves and lost messages |
| `schedule_test.go` | Limits, loads and ramps, under wrong clocks, summer time and failures just before a start |
| `orphans_test.go` | Nodes that reach the roots but not their manager |
| `keys_test.go` | Nodes' keys that are rotated or revoked |
| `ramp_test.go`, `energy_test.go` | Whole days under a ramp, and jobs' energy against the auditor's |
| `half_test.go` | Half failures, what `status` says of them, and a narrow link |
| `testdata/machines` | Transcripts of removals, reboots, twins and restores |

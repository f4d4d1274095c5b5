# Journal

## Ten lessons

1. **Clean seeds prove little until the checks are shown to fail.** 200,000 seeds passed with three bugs still in the code, and the scripts for three known races passed with their
   rules removed. So every safety rule is now removed in turn, and must fail a test. Repeat that after each merge, since tests go blunt. ([simulator](simulator.md#wrong-guesses), [rule-removal](rule-removal.md))
2. **Silence is not evidence that a machine is off.** 80 removed nodes that paused for 20 s put the machine 95 kW over its cap, while `status` said "enforced". Any silence is a pause
   that somebody can make longer, so only an operator's word frees a floor. ([counting-machines](counting-machines.md))
3. **A recovery may believe nothing that a lost entry could have changed.** Trusting a backup put the machine up to 325 kW over a cap of 1,000 kW. Nodes now wait at their floors until someone
   confirms the limits. ([recovering-state](recovering-state.md))
4. **The ledger says what obedient nodes may have, not what they draw.** It showed 128 kW and "enforced" where devices drew 160, and 0 W for silent nodes. "Enforced" now waits for
   the sensors, and an unknown draw counts at its most. ([telling-operators](telling-operators.md), [overdraws](overdraws.md))
5. **A controller fits itself to its workloads and to its judge.** An estimator that was tuned on drawn days lost 62% more than a poller on plain shapes on `bmc`. It passed `reuse` by feeding a
   starved job for 0.3 s in every 8. Keep workloads that guide nothing, and try measured ones early. ([forecasting](forecasting.md), [judging-reuse](judging-reuse.md))
6. **Keep the policy where it can waste watts and cannot break the cap.** With a small kernel that takes any target, the sharing could leave the leader's loop, be late, and rest on a learned
   network. On that loop, 2,100 circuits had cost an election and 989 leases. ([root-kernel](root-kernel.md), [ledger](ledger.md))
7. **A part that half works costs far more than a dead one.** A dead manager raised misplaced energy from 0.77% to 0.89%, and two that reached no node raised it to 15.3%. Asking rivals
   to ping the same nodes before moving any work brought that to 1.10%. ([half-failures](half-failures.md))
8. **Under overload, retries are the load.** Squeezed onto 2 cores, the cluster lost 10,618 leases, and none came back while the squeeze lasted. A pace set by the manager came too late, since it travels in the grants that
   were missing. With nodes that also hold back by themselves, it lost none. ([overload](overload.md#too-few-cores))
9. **Count datagrams and wake-ups, not instructions.** Sending alone was 46% of a manager's time, and decoding under 3%. Shared datagrams and passes that move neighbours together took the
   managers from 1.93 cores to 1.22. A gap of 2 ms between turns, once dismissed on single runs, saved up to a quarter when run in pairs. ([shared-datagrams](shared-datagrams.md), [managers-cores](managers-cores.md))
10. **Check from outside, with code that shares nothing.** A second auditor found that a leader which no manager could reach led for good, with 31.9% misplaced, in a run that our own audit had passed.
    A later check found four more faults in what was called enforced or ramped. ([promise-check](promise-check.md#what-was-found), [promise-check-circuits](promise-check-circuits.md#faults-found))

## Entries

There is one for each key decision: the problem, the options with their numbers, the choice, and what failed. One that a later decision overturned says so at its top. Figures are those of their
day; [docs/performance.md](../docs/performance.md) has the current ones.

| Area | Entry | Question |
|---|---|---|
| Aim | [main-job](main-job.md) | What is the target, and what do earlier systems teach? |
| | [baselines](baselines.md) | Which rivals are fair? |
| | [baseline](baseline.md) | What did the first whole version score, run by run? |
| Protocol | [ledger](ledger.md) | How does one ledger serve both levels? |
| | [log-on-the-path](log-on-the-path.md) | How much of a rebalance waits for a commit? |
| | [finding-managers](finding-managers.md) | How do nodes and managers find each other? |
| | [overload](overload.md) | What gives way when CPU or network runs out? |
| | [settling](settling.md) | When may a slow device's watts be reused, and who gets them first? |
| | [starving](starving.md) | Why did sound nodes wait for watts even when every want was right? |
| | [slow-takeovers](slow-takeovers.md) | How does a slow device keep its lease when its manager fails and the offer keeps falling? |
| | [reprieves](reprieves.md) | How does it keep its lease through a cut of 2 s? |
| | [floors-in-takeovers](floors-in-takeovers.md) | Why did a takeover set healthy nodes to their floors? |
| | [counting-machines](counting-machines.md) | Whose floor is reserved, and what frees it? |
| | [recovering-state](recovering-state.md) | What may a recovery believe, and how is it confirmed? |
| | [leasing-circuits](leasing-circuits.md) | How are racks and rows held, when enclaves cut across them? |
| | [limits-and-time](limits-and-time.md) | How can a limit start by itself, when leases must not depend on wall clocks? |
| | [doubting-meters](doubting-meters.md) | Which readings of a meter may free watts? |
| | [ramp-promise](ramp-promise.md) | What can a ramp promise, and what keeps that through faults? |
| | [half-failures](half-failures.md) | How is a manager or leader that half works found out? |
| Policy | [forecasting](forecasting.md) | Rules or a learned forecast, and what must guard a network? |
| | [estimators](estimators.md) | What does a node want, when its sensor is slow and noisy and has no flag? |
| | [probes](probes.md) | How long can an estimate be wrong? |
| | [turns](turns.md) | How are a job's turns followed and foretold? |
| | [patience](patience.md) | Should a slow device keep its watts through a fall? |
| | [wandering-demand](wandering-demand.md) | Why did a poller win on measured power, and when is a job worth following? |
| | [estimating-wants](estimating-wants.md) | What did the first estimator, for exact sensors, teach? |
| | [writes](writes.md) | How closely should settings follow the level? |
| | [incremental-passes](incremental-passes.md) | How does a manager work only on what changed, and change fewer settings? |
| | [regrouping](regrouping.md) | Should enclaves follow jobs, and how? |
| Roots | [root-recovery](root-recovery.md) | What may a root with an old or empty disk do? |
| | [root-marks](root-marks.md) | How does a root know that its disk is intact? |
| | [root-loss](root-loss.md) | How do the roots go on after most disks are lost? |
| | [root-elections](root-elections.md) | How is a leader replaced fast, and only when needed? |
| | [api-overload](api-overload.md) | How much may callers of the API make a root do? |
| | [root-storage](root-storage.md) | What is in the data file? |
| | [root-at-size](root-at-size.md) | What holds up the root's loop at 250,000 nodes? |
| | [root-kernel](root-kernel.md) | How is the leader kept on time under thousands of circuits? |
| | [short-turns](short-turns.md) | What do a notice and the leader's kernel wait for at 250,000 nodes? |
| | [crowded-machine](crowded-machine.md) | Why did 250,000 nodes collapse on 32 cores, and how low can their loss go? |
| | [commit-cost](commit-cost.md) | What does a commit cost the leader? |
| Plumbing | [event-loop](event-loop.md) | How do 1,000 processes stay cheap? |
| | [shared-datagrams](shared-datagrams.md) | What does a message cost, and how do an agent's nodes share that? |
| | [fewer-datagrams](fewer-datagrams.md) | Which messages does a lone node not need? |
| | [managers-cores](managers-cores.md) | What do managers spend their cores on, and where does the loss on ideal devices go? |
| | [agents-cores](agents-cores.md) | What do the agents of a crowded machine spend their cores on? |
| | [backlog](backlog.md) | In what order does a manager that is behind send? |
| | [seals](seals.md) | How are datagrams signed and replays refused? |
| | [node-keys](node-keys.md) | How is one node's key ended with no stop? |
| | [device](device.md) | How does a setting outlive its agent? |
| | [drivers](drivers.md) | How does a loop that must not wait drive slow hardware? |
| | [guard](guard.md) | How does a limit that never expires come to keep a lease, and how long may a hung guard keep it? |
| | [sharing-parts](sharing-parts.md) | How is one setting split among packages and GPUs, and what does such a node read? |
| | [parts](parts.md) | What counts as read back, and as a reading, on real hardware? |
| | [shadow](shadow.md) | What is a limit over nodes that obey none, and how true is what they would have lost? |
| | [dead-nodes](dead-nodes.md) | What happens to datagrams for machines that are off? |
| | [messages](messages.md) | How do messages gain fields, and what does a mix of versions do? |
| | [formats](formats.md) | How do the log's rules change during a rolling upgrade, and how is a mix tested? |
| Interfaces | [api-client](api-client.md) | How does a client find the leader and learn an outcome? |
| | [api-reads](api-reads.md) | How do reads stay current and cheap? |
| | [telling-operators](telling-operators.md) | How are unknown, replaced and departing told apart? |
| | [overdraws](overdraws.md) | What makes room for a device that ignores its grants, and when is a lowering enforced? |
| | [warnings](warnings.md) | How is every warning tied to an alert, and why did a large body stall? |
| | [operating-circuits](operating-circuits.md) | How are circuits stored, imported and recovered? |
| | [job-records](job-records.md) | How is a job's energy counted, and where is it kept? |
| | [stays](stays.md) | How does a job's record come to cover exactly its run? |
| | [throttling](throttling.md) | What can truly be said of a job's throttling, and of the energy withheld? |
| | [whole-records](whole-records.md) | How does a root know that its records of jobs are whole, and what does a restore bill? |
| | [finding-jobs](finding-jobs.md) | How are ended jobs searched, idle nodes summed, and an outage of all roots known? |
| | [live-page](live-page.md) | How are 9,600 nodes shown? |
| | [slurm](slurm.md) | How is a job heard of without being harmed? |
| | [importing](importing.md) | How do real logs become scenarios? |
| | [sheets](sheets.md) | How is no row, flag or part of a job lost? |
| | [packaging](packaging.md) | What is shipped? |
| Checks | [auditor](auditor.md) | Why believe the audit? |
| | [judging-reuse](judging-reuse.md) | What may a healthy cluster owe, and how do the audit and the seeds share one rule? |
| | [one-generator](one-generator.md) | How are days drawn, and are they the same as before? |
| | [lab](lab.md) | How are faults made below the protocol? |
| | [guests](guests.md) | How are times shown on a real kernel, when the host may stall? |
| | [lab-across-machines](lab-across-machines.md) | How does one run span machines? |
| | [separate-machines](separate-machines.md) | What did real machines show? |
| | [checking-circuits](checking-circuits.md) | How are circuits checked, and what did that find? |
| | [simulator](simulator.md) | What do the seeds check, and what did they find? |
| | [rule-removal](rule-removal.md) | Is each safety rule needed, and would its loss be noticed? |
| | [what-seeds-showed](what-seeds-showed.md) | What went wrong in the seeds with real nodes, and what still does? |
| | [tests-on-busy-machines](tests-on-busy-machines.md) | Why did tests of real clusters fail under load? |
| | [reading-the-root](reading-the-root.md) | What could a new reader not follow in the root, and why does the cold start stay? |
| | [reading-the-rigs](reading-the-rigs.md) | What could one not follow in the auditor, simulator and page, and which checks were too loose? |
| | [shrinking](shrinking.md) | What could be deleted with no feature lost, and why was that so little? |
| | [reviewing-checks](reviewing-checks.md) | Were the checks loosened along with the code, and can they fail? |
| | [promise-check](promise-check.md) | Do recorded client histories keep every promise? |
| | [promise-check-circuits](promise-check-circuits.md) | Do they with circuits, limits and half failures? |
| | [promise-check-keys](promise-check-keys.md) | Do they with ended keys, jobs' records and wrong clocks? |
| | [promise-check-kernels](promise-check-kernels.md) | Do they after the lease kernels, with shadow, recoveries and a mixed cluster? |

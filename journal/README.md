# Journal

One entry for each key decision: the problem, the options with their numbers, the choice, and what failed. Figures are those of their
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
| | [slow-takeovers](slow-takeovers.md) | How does a slow device keep its lease when its manager fails and the offer keeps falling? |
| | [counting-machines](counting-machines.md) | Whose floor is reserved, and what frees it? |
| | [recovering-state](recovering-state.md) | What may a recovery believe? |
| | [leasing-circuits](leasing-circuits.md) | How are racks and rows held, when enclaves cut across them? |
| | [limits-and-time](limits-and-time.md) | How can a limit start by itself, when leases must not depend on wall clocks? |
| | [half-failures](half-failures.md) | How is a manager or leader that half works found out? |
| Policy | [estimators](estimators.md) | What does a node want, when its sensor is slow and noisy and has no flag? |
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
| | [commit-cost](commit-cost.md) | What does a commit cost the leader? |
| Plumbing | [event-loop](event-loop.md) | How do 1,000 processes stay cheap? |
| | [shared-datagrams](shared-datagrams.md) | What does a message cost, and how do an agent's nodes share that? |
| | [fewer-datagrams](fewer-datagrams.md) | Which messages does a lone node not need? |
| | [managers-cores](managers-cores.md) | What do managers spend their cores on, and where does the loss on ideal devices go? |
| | [backlog](backlog.md) | In what order does a manager that is behind send? |
| | [seals](seals.md) | How are datagrams signed and replays refused? |
| | [node-keys](node-keys.md) | How is one node's key ended with no stop? |
| | [device](device.md) | How does a setting outlive its agent? |
| | [drivers](drivers.md) | How does a loop that must not wait drive slow hardware? |
| | [dead-nodes](dead-nodes.md) | What happens to datagrams for machines that are off? |
| | [messages](messages.md) | How do messages gain fields, and what does a mix of versions do? |
| Interfaces | [api-client](api-client.md) | How does a client find the leader and learn an outcome? |
| | [api-reads](api-reads.md) | How do reads stay current and cheap? |
| | [telling-operators](telling-operators.md) | How are unknown, replaced and departing told apart? |
| | [operating-circuits](operating-circuits.md) | How are circuits stored, imported and recovered? |
| | [job-records](job-records.md) | How is a job's energy counted, and where is it kept? |
| | [live-page](live-page.md) | How are 9,600 nodes shown? |
| | [slurm](slurm.md) | How is a job heard of without being harmed? |
| | [importing](importing.md) | How do real logs become scenarios? |
| | [packaging](packaging.md) | What is shipped? |
| Checks | [auditor](auditor.md) | Why believe the audit? |
| | [one-generator](one-generator.md) | How are days drawn, and are they the same as before? |
| | [lab](lab.md) | How are faults made below the protocol? |
| | [lab-across-machines](lab-across-machines.md) | How does one run span machines? |
| | [separate-machines](separate-machines.md) | What did real machines show? |
| | [checking circuits](checking-circuits.md) | How are circuits checked, and what did that find? |
| | [simulator](simulator.md) | What do the seeds check, and what did they find? |
| | [rule-removal](rule-removal.md) | Is each safety rule needed, and would its loss be noticed? |
| | [tests-on-busy-machines](tests-on-busy-machines.md) | Why did tests of real clusters fail under load? |
| | [reading-the-root](reading-the-root.md) | What could a new reader not follow in the root, and why does the cold start stay? |
| | [reading-the-rigs](reading-the-rigs.md) | What could one not follow in the auditor, simulator and page, and which checks were too loose? |
| | [promise-check](promise-check.md) | Do recorded client histories keep every promise? |
| | [promise-check-circuits](promise-check-circuits.md) | Do they with circuits, limits and half failures? |
| | [promise-check-keys](promise-check-keys.md) | Do they with ended keys, jobs' records and wrong clocks? |
| | [promise-check-fixes](promise-check-fixes.md) | Do they after the fixes, with failing disks and rolled-back machines? |

## Bugs

One entry for each bug: who found it, how it showed, its cause, the fix, its test and its cost.

| Folder | Area |
|---|---|
| [enforced](bugs/enforced) | The word "enforced", sensors and devices that ignore their grants |
| [machines](bugs/machines) | Machines that are copied, added, booted or switched off |
| [leases](bugs/leases) | Leases, floors and limits |
| [ramps](bugs/ramps) | Ramps |
| [sharing](bugs/sharing) | Watts that did not reach the nodes that wanted them |
| [roots](bugs/roots) | Roots, their disks and their elections |
| [recovery](bugs/recovery) | Backups, restores and upgrades |
| [access](bugs/access) | Tokens and keys |
| [bills](bugs/bills) | Jobs' bills and records |
| [slurm](bugs/slurm) | Slurm |
| [operators](bugs/operators) | What operators are told |
| [lab](bugs/lab) | The lab, the auditor and the tests |

# Journal

One entry for each key decision: the problem, the options with their numbers, the choice, and what failed. Figures are those of their
day; [docs/performance.md](../docs/performance.md) has the current ones.

## Ten lessons

1. **Score what users lose.** [One parallel job](synchronous-jobs.md) lost 69% of its work while under 8% of the energy was misplaced. Its waiting nodes drew little, so cutting them looked right.
2. **When patches stop converging, change who decides.** Nine tie-breaks chose among the roots' guesses at a bill. [One author](one-author.md) needed none.
3. **Count what the breaker counts.** The ledger counted names, so [a copied machine](bugs/machines/README.md) broke the cap after each of several fixes.
4. **Silence proves nothing.** A silent machine [may be on](counting-machines.md), and a missing reading [is no good reading](bugs/enforced/no-reading-is-no-proof.md).
5. **One word needs one rule.** Four places each decided what was ["enforced"](bugs/enforced/README.md), and they disagreed.
6. **Keep safety in a kernel that policy can only advise.** A reader then checks the cap in [two](manager-kernel.md) small [packages](root-kernel.md), and a bad forecast can only waste watts.
7. **Leases at two levels must overlap, and not add.** With a lease of its own for each [hall](halls.md), a lowering took 6.4 s. Chained leases take 4.5.
8. **A workaround hides the next stall.** A goroutine sent heartbeats for a busy leader. [Removing it](root-loop.md) at once exposed a turn that outlasted an election.
9. **An excuse in a checker hides more than its own case.** Taking one out [found a second bug](bugs/machines/copy-passes-for-a-move.md).
10. **A test that fails by chance may be right.** One that failed one time in three had found [a gap in bills after elections](one-author.md#what-went-wrong-afterwards).

## Entries

| Area | Entry | Question |
|---|---|---|
| Aim | [main-job](main-job.md) | What is the target, and what do earlier systems teach? |
| | [baselines](baselines.md) | Which rivals are fair? |
| | [baseline](baseline.md) | What did the first whole version score, run by run? |
| | [earlier-figures](earlier-figures.md) | What did earlier controllers score? |
| | [bounds](bounds.md) | What does each bound forget, and does it say so? |
| | [real-figures](real-figures.md) | What did the builds up to 0.6.0 score, beside their forerunners? |
| | [figures-0.7](figures-0.7.md) | Which runs do the manual's figures come from, and how do they compare with 0.6.0? |
| Protocol | [ledger](ledger.md) | How does one ledger serve both levels? |
| | [manager-kernel](manager-kernel.md) | Which part of a manager can break the cap? |
| | [root-kernel](root-kernel.md) | Which part of a root can? |
| | [holds](holds.md) | What is reserved for a node that may not fall to its floor? |
| | [lowering-in-doubt](lowering-in-doubt.md) | Who meets a lowering if the roots die before they know of a hang? |
| | [halls](halls.md) | How do several clusters share one cap? |
| | [meters](meters.md) | How is the cap held at a meter that includes the nodes? |
| | [meter-swings](meter-swings.md) | How does a reader bound the other loads while jobs swing? |
| | [metered-campus](metered-campus.md) | Does it hold a campus at its meter? |
| | [meter-readings](meter-readings.md) | What time does a reading cover, and when is it believed? |
| | [circuit-meters](circuit-meters.md) | How do 10,000 circuits get meters and two feeds, without flooding the log? |
| | [quarantine](quarantine.md) | What is a device worth once it has been caught? |
| | [one-rule-for-a-test](one-rule-for-a-test.md) | What shows that a device obeys? |
| | [confirmed-reserves](confirmed-reserves.md) | When is a quarantine's reserve inside a lease? |
| | [unlimited-machines](unlimited-machines.md) | What does a machine count for while it may have no limit? |
| | [one-account](one-account.md) | What must a site and its halls know of each other? |
| | [hall-credits](hall-credits.md) | How does a site make room for its halls' loads? |
| | [promised-room](promised-room.md) | How does a later limit keep room that nobody can refuse to take? |
| | [log-on-the-path](log-on-the-path.md) | How much of a rebalance waits for a commit? |
| | [finding-managers](finding-managers.md) | How do nodes and managers find each other? |
| | [overload](overload.md) | What gives way when CPU or network runs out? |
| | [campus-overload](campus-overload.md) | Why did twelve halls lose their leases on too few cores? |
| | [giving-way](giving-way.md) | Why did a takeover outlast the leases when CPU was short? |
| | [quick-takeovers](quick-takeovers.md) | Why does a takeover on busy cores take most of a lease? |
| | [upkeep](upkeep.md) | How do leases outlast a shortage of CPU? |
| | [settling](settling.md) | When may a slow device's watts be reused, and who gets them first? |
| | [slow-takeovers](slow-takeovers.md) | How does a slow device keep its lease when its manager fails and the offer keeps falling? |
| | [counting-machines](counting-machines.md) | Whose floor is reserved, and what frees it? |
| | [recovering-state](recovering-state.md) | What may a recovery believe? |
| | [leasing-circuits](leasing-circuits.md) | How are racks and rows held, when enclaves cut across them? |
| | [limits-and-time](limits-and-time.md) | How can a limit start by itself, when leases must not depend on wall clocks? |
| | [first-try](first-try.md) | What should the words that a newcomer types first mean? |
| | [named-limits](named-limits.md) | How does an operator answer a utility without undoing somebody else's limit? |
| | [band](band.md) | How can a ramp leave training jobs their swings? |
| | [half-failures](half-failures.md) | How is a manager or leader that half works found out? |
| Policy | [estimators](estimators.md) | What does a node want, when its sensor is slow and noisy and has no flag? |
| | [whole-jobs](whole-jobs.md) | How does a job's part in one enclave learn of the rest? |
| | [cost-of-a-move](cost-of-a-move.md) | Can the sharing save work by moving fewer watts? |
| | [budgets-of-writes](budgets-of-writes.md) | How do managers keep to a device's budget of writes? |
| | [planning-writes](planning-writes.md) | Can a trained planner spend those writes better? |
| | [planning-writes-again](planning-writes-again.md) | Where does that planner lose its work? |
| | [plain-rules-for-writes](plain-rules-for-writes.md) | Why did it lose to an equal split, and can plain rules do better? |
| | [steps-for-writes](steps-for-writes.md) | Can those rules be made no worse than 0.6.0's planner? |
| | [slow-climbs](slow-climbs.md) | Why did jobs on slow devices rise too late? |
| | [trained-policy](trained-policy.md) | Should one trained policy replace the estimator? |
| | [trained-policy-losses](trained-policy-losses.md) | Where does the trained policy still lose, and what mends that? |
| | [synchronous-jobs](synchronous-jobs.md) | How is a job that waits for its slowest node played and scored? |
| | [forecasting](forecasting.md) | Which controller loses the least work? This overturns the estimators' rules |
| | [overdue-raises](overdue-raises.md) | Why do the slowest starts on slow devices take so long, and whose raise goes first? |
| | [even-raises](even-raises.md) | Where does the work go on slow devices? |
| | [telling-lockstep](telling-lockstep.md) | Which jobs wait for their slowest node, and which of their nodes need more? |
| | [lockstep-hint](lockstep-hint.md) | What should a job get when a rack holds part of it back? |
| | [slow-devices](slow-devices.md) | Why does a poller win on slow devices, and how are fast swings told from slow ones? |
| | [plateaus](plateaus.md) | Where does the work go on each device, and when should a slow job stand still? |
| | [keeping-reuse](keeping-reuse.md) | What keeps a forecast's mistakes from breaking the promise of reuse? |
| | [trials](trials.md) | What finds a parallel job that the networks hold down? |
| | [long-jobs](long-jobs.md) | What do the networks do with jobs of real length? |
| | [probes](probes.md) | How long can an estimate be wrong? |
| | [turns](turns.md) | How are a job's turns followed and foretold? |
| | [swings](swings.md) | What does a large job's swing cost under a forecaster, and with one manager? |
| | [patience](patience.md) | Should a slow device keep its watts through a fall? |
| | [wandering-demand](wandering-demand.md) | Why did a poller win on measured power, and when is a job worth following? |
| | [estimating-wants](estimating-wants.md) | What did the first estimator, for exact sensors, teach? |
| | [writes](writes.md) | How closely should settings follow the level? |
| | [incremental-passes](incremental-passes.md) | How does a manager work only on what changed, and change fewer settings? |
| | [regrouping](regrouping.md) | Should enclaves follow jobs, and how? |
| | [job-ranges](job-ranges.md) | How does a job get a minimum that is no floor? |
| Roots | [root-recovery](root-recovery.md) | What may a root with an old or empty disk do? |
| | [even-roots](even-roots.md) | How can the roots outlast a power cut that leaves one dead? |
| | [full-disks](full-disks.md) | What should a root do when its disk is full? |
| | [same-histories](same-histories.md) | Which wrong answers can no program avoid? |
| | [root-marks](root-marks.md) | How does a root know that its disk is intact? |
| | [root-tickets](root-tickets.md) | When may a restarted root vote at once? |
| | [root-resizing](root-resizing.md) | How are roots added and removed while the cluster runs? |
| | [roots-directory](roots-directory.md) | Which roots does a manager, agent or client believe? |
| | [formats](formats.md) | How do the log's rules change while roots run? |
| | [old-releases](old-releases.md) | Which old programs may run beside a new one |
| | [root-loss](root-loss.md) | How do the roots go on after most disks are lost? |
| | [root-elections](root-elections.md) | How is a leader replaced fast, and only when needed? |
| | [api-overload](api-overload.md) | How much may callers of the API make a root do? |
| | [root-storage](root-storage.md) | What is in the data file? |
| | [root-at-size](root-at-size.md) | What holds up the root's loop at 250,000 nodes? |
| | [commit-cost](commit-cost.md) | What does a commit cost the leader? |
| | [root-log](root-log.md) | How does a commit get by with one sync of the log? |
| | [root-loop](root-loop.md) | How does long work stay off the loop that renews leases? |
| | [root-cadence](root-cadence.md) | How often must the root rebalance, commit and hear of parts? |
| | [a-notices-wait](a-notices-wait.md) | Where does a job notice spend its time on the largest machine? |
| Plumbing | [event-loop](event-loop.md) | How do 1,000 processes stay cheap? |
| | [roofline](roofline.md) | How far was 0.5.0 from the hardware's limits? |
| | [shared-datagrams](shared-datagrams.md) | What does a message cost, and how do an agent's nodes share that? |
| | [fewer-datagrams](fewer-datagrams.md) | Which messages does a lone node not need? |
| | [managers-cores](managers-cores.md) | What do managers spend their cores on, and where does the loss on ideal devices go? |
| | [manager-loops](manager-loops.md) | How should one manager use several cores? |
| | [cost-of-a-node](cost-of-a-node.md) | What does a node cost its manager and its agent? |
| | [agents-turns](agents-turns.md) | What wakes an agent, and which turns can it share? |
| | [managers-cpu](managers-cpu.md) | What made a large manager cheaper, and what did not? |
| | [fetching](fetching.md) | How is a node's state fetched from memory without a prefetch? |
| | [quiet-samples](quiet-samples.md) | What is the least work for a sample that brings no news? |
| | [least-work](least-work.md) | Which of a manager's work for a node changes nothing? |
| | [giant-day](giant-day.md) | Why do 250,000 nodes on 32 cores break `reuse`? |
| | [haste-on-a-full-machine](haste-on-a-full-machine.md) | Do managers that hurry cost a full machine its leases? |
| | [vector-networks](vector-networks.md) | How can the estimator's networks be quick, in Go, and give the same answers everywhere? |
| | [where-the-time-goes](where-the-time-goes.md) | Where does the time go when a large job ends or starts? |
| | [large-days](large-days.md) | What do the largest days still lose, and to what? |
| | [dear-grants](dear-grants.md) | Do fewer grants make a manager cheaper, or a full machine's score better? |
| | [at-the-limits](at-the-limits.md) | What breaks at the limits that the manual states? |
| | [backlog](backlog.md) | In what order does a manager that is behind send? |
| | [seals](seals.md) | How are datagrams signed and replays refused? |
| | [node-keys](node-keys.md) | How is one node's key ended with no stop? |
| | [sign-in](sign-in.md) | How do people sign in without the roots depending on a provider? |
| | [device](device.md) | How does a setting outlive its agent? |
| | [drivers](drivers.md) | How does a loop that must not wait drive slow hardware? |
| | [parts](parts.md) | How are real packages and GPUs read and set? |
| | [guard](guard.md) | What sets a real node's floor when its agent hangs? |
| | [redfish](redfish.md) | How does the cap hold through BMCs, which have no timer and no fence? |
| | [watching](watching.md) | How does a site try wattlease before it caps anything? |
| | [dead-nodes](dead-nodes.md) | What happens to datagrams for machines that are off? |
| | [messages](messages.md) | How do messages gain fields, and what does a mix of versions do? |
| Interfaces | [api-client](api-client.md) | How does a client find the leader and learn an outcome? |
| | [api-reads](api-reads.md) | How do reads stay current and cheap? |
| | [telling-operators](telling-operators.md) | How are unknown, replaced and departing told apart? |
| | [causes](causes.md) | What binds a job, and what would help? |
| | [warnings](warnings.md) | How does one cause give one warning? |
| | [falls](falls.md) | Who witnesses a fall to the floors? |
| | [operating-circuits](operating-circuits.md) | How are circuits stored, imported and recovered? |
| | [job-records](job-records.md) | How is a job's energy counted, and where is it kept? |
| | [one-author](one-author.md) | Who makes a bill? This overturns job-records |
| | [bills-on-the-loop](bills-on-the-loop.md) | What bills cost the leases' loop |
| | [the-books-desk](the-books-desk.md) | How do bills leave that loop, when dates can end a job? |
| | [late-bills](late-bills.md) | How do bills stay right when news is late, or the book is full? |
| | [kept-records](kept-records.md) | What does a bill say when a neighbour is in doubt, or a restore has kept its record? |
| | [bill-stories](bill-stories.md) | How are the bills of jobs that move or run again checked around a restore? |
| | [packed-nodes](packed-nodes.md) | How does a bill cost the same on a node with 512 jobs? |
| | [first-list](first-list.md) | Where a first list's time goes |
| | [flooded-snapshots](flooded-snapshots.md) | What a flooded book costs in snapshots |
| | [draws-past](draws-past.md) | How are the draw and ended jobs kept and found? |
| | [live-page](live-page.md) | How are 9,600 nodes shown? |
| | [shared-nodes](shared-nodes.md) | How do jobs on one node divide its bill, and when is a service billed? |
| | [kubernetes](kubernetes.md) | How are jobs followed whose pods come and go? |
| | [slurm](slurm.md) | How is a job heard of without being harmed? |
| | [slurm-accounting](slurm-accounting.md) | What dates a run? |
| | [importing](importing.md) | How do real logs become scenarios? |
| | [plan](plan.md) | What would a cap cost a site? |
| | [packaging](packaging.md) | What is shipped? |
| | [manual](manual.md) | How did the manual become readable? |
| Checks | [auditor](auditor.md) | Why believe the audit? |
| | [one-generator](one-generator.md) | How are days drawn, and are they the same as before? |
| | [lab](lab.md) | How are faults made below the protocol? |
| | [lab-across-machines](lab-across-machines.md) | How does one run span machines? |
| | [separate-machines](separate-machines.md) | What did real machines show? |
| | [checking circuits](checking-circuits.md) | How are circuits checked, and what did that find? |
| | [simulator](simulator.md) | What do the seeds check, and what did they find? |
| | [rule-removal](rule-removal.md) | Is each safety rule needed, and would its loss be noticed? |
| | [scripts-in-ci](scripts-in-ci.md) | Which scripts of fixed bugs does CI run? |
| | [mixed-seeds](mixed-seeds.md) | How do features meet in seeds? |
| | [silent-nodes-in-seeds](silent-nodes-in-seeds.md) | What may a seed excuse when nodes hang, or are made of parts? |
| | [tests-on-busy-machines](tests-on-busy-machines.md) | Why did tests of real clusters fail under load? |
| | [virtual-time](virtual-time.md) | How do the daemons' tests do without real time? |
| | [reading-the-root](reading-the-root.md) | What could a new reader not follow in the root, and why does the cold start stay? |
| | [root-structure](root-structure.md) | How is the root kept from forgetting a term or a case? |
| | [reading-the-rigs](reading-the-rigs.md) | What could one not follow in the auditor, simulator and page, and which checks were too loose? |
| | [promise-check](promise-check.md) | Do recorded client histories keep every promise? |
| | [promise-check-circuits](promise-check-circuits.md) | Do they with circuits, limits and half failures? |
| | [promise-check-keys](promise-check-keys.md) | Do they with ended keys, jobs' records and wrong clocks? |
| | [promise-check-fixes](promise-check-fixes.md) | Do they after the fixes, with failing disks and rolled-back machines? |
| | [promise-check-roots](promise-check-roots.md) | Do they while roots restart, join and leave? |
| | [promise-check-halls](promise-check-halls.md) | Do they at a site with halls? |
| | [promise-check-0.6](promise-check-0.6.md) | Do they with even roots, meters, BMCs and quarantines? |
| | [promise-check-0.7](promise-check-0.7.md) | Do they after the fixes to halls, meters, BMCs and bills? |
| | [last-sweep](last-sweep.md) | What did the last sweep of seeds and removals find? |
| | [reviewed-checks](reviewed-checks.md) | Are the tests and checkers that fixes changed as strict as before? |

## Bugs

One entry for each bug: who found it, how it showed, its cause, the fix, its test and its cost. Each folder's README lists its entries.
An entry may call a bug open that a later one mends. The [known issues](../docs/known-issues.md) are those of today.

| Folder | Area |
|---|---|
| [enforced](bugs/enforced) | The word "enforced", sensors and devices that ignore their grants |
| [machines](bugs/machines) | Machines that are copied, added, booted or switched off |
| [leases](bugs/leases) | Leases, floors and limits |
| [ramps](bugs/ramps) | Ramps |
| [sharing](bugs/sharing) | Watts that did not reach the nodes that wanted them |
| [roots](bugs/roots) | Roots, their disks and their elections |
| [halls](bugs/halls) | Sites and their halls |
| [recovery](bugs/recovery) | Backups, restores and upgrades |
| [access](bugs/access) | Tokens and keys |
| [meters](bugs/meters) | Meters and their readers |
| [bills](bugs/bills) | Jobs' bills and records |
| [slurm](bugs/slurm) | Slurm |
| [operators](bugs/operators) | What operators are told |
| [lab](bugs/lab) | The lab, the auditor and the tests |

## Leads

[The last check](last-check-0.7.md) says what was run on this version. The [leads](leads/since-0.6.md), and [an earlier check](last-check.md), say what was seen but not traced.
These say what became of bugs that were only suspected: in [saved data](leads/1.md), [the cap](leads/2.md), [halls](leads/3.md), [bills](leads/bills.md),
[falls and access](leads/falls.md), [reuse](leads/6.md), [answers](leads/7.md), [users' files](leads/files.md) and [checks](leads/checks.md). [Those since 0.6.0](leads/since-0.6.md) are still open.

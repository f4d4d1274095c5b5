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

One entry for each bug that was fixed: who found it, how it showed, its cause, the fix, its test and its cost.

- ["Enforced" and "replaced" were swapped](bug-undone-change-enforced.md)
- [A backup dropped records that were removed but still open](bug-removed-records-dropped.md)
- [A backup that did not arrive looked as if it had](bug-backup-not-delivered.md)
- [A backup without its records replaced a good one](bug-backup-lacks-records.md)
- [A cancelled array with a long list of tasks failed every reconciliation](bug-long-array-blocks-lists.md)
- [A cap was said to wait for nodes that had long made room](bug-waits-for-healthy-nodes.md)
- [A change of range, or a reboot, took a node under its floor](bug-floor-lost.md)
- [A change that left the history was no longer overdue](bug-pending-outlives-history.md)
- [A circuit was said to bind while no manager ran](bug-binds-with-no-manager.md)
- [A cluster that a restore had replaced took the nodes back](bug-old-cluster-returns.md)
- [A cluster that was created again had an epoch up to a day ahead](bug-recreate-dates-epoch-ahead.md)
- [A machine that was cut from the roots and its copy counted as one](bug-copy-of-machine-cut-from-roots.md)
- [A copied machine at its original's IP address counted as one machine](bug-copy-on-same-host.md)
- [A crash loop just after an accepted loss splits the lineage](bug-accepted-loss-turns-foreign.md)
- [A damaged page killed its root at every start](bug-branch-page-loop.md)
- [A dead name server kept restarted roots out](bug-dns-first-down.md)
- [A device with a slow sensor was named late](bug-slow-sensor-names-late.md)
- [A fallback or a daily limit that stood was called replaced](bug-standing-change-said-replaced.md)
- [A falling demand was taken for noise, or for hidden peaks](bug-falls-taken-for-noise.md)
- [A flipped bit took a disk back one write](bug-meta-page-rollback.md)
- [A foreign root's records were copied, and waited for](bug-foreign-roots-records.md)
- [A half-failed manager kept its nodes at their floors, and looked well](bug-half-failed-managers.md)
- [A healthy ramp paged an operator](bug-ramp-pages.md)
- [A job at a registered maximum was recorded as waiting for watts](bug-max-recorded-as-catching-up.md)
- [A job in a gang was billed another's energy](bug-gang-bills-others-energy.md)
- [A job paid for another that shared its cut-off node](bug-host-pays-for-guest.md)
- [A job that Slurm resumed was in no record until the next list](bug-resumed-unseen.md)
- [A job that a list found lost its first time, and paid for suspensions](bug-found-late-misbilled.md)
- [A job that ran on through a restore lost its bill](bug-revived-end-unbilled.md)
- [A job that stayed suspended paid for the one that resumed](bug-stacked-preemption-bill.md)
- [A job was billed for time after its end](bug-billed-after-the-end.md)
- [A job was billed for time in which it was suspended](bug-suspension-billed.md)
- [A job was dated an hour ahead, and lasted 3 ms](bug-job-dated-by-fast-clock.md)
- [A job was missing from `usage`, with no note](bug-job-missing-with-no-note.md)
- [A job whose end came in a late list was billed at the wrong mean](bug-late-list-billed-at-mean.md)
- [A job whose requeue was missed paid for the next job](bug-requeued-in-outage-billed.md)
- [A job with a rhythm was billed 10% wrong](bug-rhythm-misbilled.md)
- [A job with quick dips was cut down to them](bug-hidden-peaks.md)
- [A job's dips hid a device that ignored its grants](bug-swinging-overdraw.md)
- [A job's first dip comes back at once](bug-first-dip.md)
- [A job's start and end between two lists were both missed (open)](bug-both-notices-lost.md)
- [A job's total had another owner's energy](bug-reused-id-total.md)
- [A killed agent lost up to 5 s of its job's energy](bug-agent-killed-bill.md)
- [A lagging root was sent ten times what it lacked](bug-narrow-catch-up.md)
- [A large body under a new token stalled for 10 s](bug-large-body-stalls.md)
- [A late announcement of an old agent counted as a second machine](bug-late-old-announcement-twin.md)
- [A late hook undid the priority of a QOS](bug-late-hook-undoes-qos.md)
- [A leader that heard no agent stayed](bug-deaf-leader-stays.md)
- [A log that nobody read stopped the leader's answers](bug-log-stalls.md)
- [A long pause of its job cleared a device that ignores its grants](bug-pause-clears-overdraw.md)
- [A lost revocation could not be repeated](bug-revocation-cannot-be-repeated.md)
- [A lowering that a recovery had lost was called enforced](bug-lost-revision-enforced.md)
- [A lowering was "enforced" before any sensor could object](bug-enforced-before-sensors.md)
- [A lowering with a new token waited like any other call](bug-new-token-held-back.md)
- [A mended device stayed at its floor](bug-gain-learned-from-disobedience.md)
- [A mended rule would have undone saved changes](bug-rules-rewrite-the-past.md)
- [A node that was added lost its type, and so did all when keys were changed](bug-added-node-ignores-type.md)
- [A paused root billed a job the draw before it](bug-paused-root-misdates-tallies.md)
- [A rack's draw left out silent devices that ignore their grants](bug-silent-overdraw-not-in-draw.md)
- [A ramp was called enforced over devices that ignore their grants](bug-ramp-skips-sensors.md)
- [A ramp, and a priority given at a start, were enforced once saved](bug-enforced-once-saved.md)
- [A reconciliation ended running jobs](bug-list-ends-running-jobs.md)
- [A recovery brought revoked tokens and keys back](bug-recovery-revives-access.md)
- [A recovery did not end while leaders kept changing](bug-recovery-never-ends.md)
- [A recovery dropped limits without asking](bug-recovery-drops-limits.md)
- [A recovery just before the last epoch was dated up to a day ahead](bug-epoch-a-second-ahead.md)
- [A recovery never ended while all nodes were dark](bug-dark-recovery-never-ends.md)
- [A recovery's end cut short the wait of a `node off`](bug-off-just-after-recovery.md)
- [A registered settle was not waited for](bug-registered-settle-ignored.md)
- [A rehearsed restore took over the machine, and a real one could lose to it](bug-rehearsal-takes-over.md)
- [A requeue hides a suspension or a resume (open)](bug-requeue-hides-suspension.md)
- [A restarted agent asked about its epoch too late](bug-restart-waits-for-epoch.md)
- [A restarted agent followed the cluster that a restore had replaced](bug-restarted-agent-old-cluster.md)
- [A restore counted refitted nodes by their old hardware](bug-restore-forgets-refit.md)
- [A restore joined the old cluster and said that it had worked](bug-restore-joins-old-cluster.md)
- [A restore waited for ever, left records behind, or could not be confirmed](bug-restore-that-fails.md)
- [A restored job was billed on if its agents had restarted](bug-restored-job-billed-after-reboot.md)
- [A retry after a failed sync could damage `root.db`](bug-failed-sync.md)
- [A revoked token's page could stay up](bug-signed-out-page-stays.md)
- [A right `node on` was refused, or with no warning and no reason](bug-node-on-refused.md)
- [A root that had been replaced came back and made a second majority](bug-replaced-root-returns.md)
- [A root that lagged billed a guest's time to its host too](bug-guest-billed-twice.md)
- [A root that was short of CPU dated changes in the past](bug-starved-root-misdates.md)
- [A root with another cluster's data was called missing](bug-foreign-root-misnamed.md)
- [A saved change exited "nothing changed", or was in no log](bug-saved-but-said-unchanged.md)
- [A second `node on` was enforced with no floor reserved](bug-node-on-twice.md)
- [A second loss, or a file that was corrected late, locked the admin out](bug-second-loss-locks-out.md)
- [A seed's `node off` was refused for 10 s](bug-node-off-refused-in-a-seed.md)
- [A short TTL got its fallback late](bug-short-ttl-fallback-late.md)
- [A slight overdraw was never named](bug-slight-overdraw.md)
- [A slow device's watts were reused before it had settled](bug-adopted-slow-device.md)
- [A small job among full enclaves was never gathered](bug-full-enclaves-gather-nothing.md)
- [A small job starved for other nodes' margins](bug-lone-job.md)
- [A start that a pin overruled was previewed and reported as a gain](bug-pinned-start-said-enforced.md)
- [A start's preview left the job on its old nodes](bug-replaced-start-preview.md)
- [A step of all roots' clocks changed bills, or dropped a job](bug-all-clocks-step.md)
- [A stray's reserve, or a recovery's guess, counted as room](bug-reserve-taken-for-room.md)
- [A suspended job lost up to 30 s of its bill](bug-booted-job-loses-time.md)
- [A throttled job was called free, and its withheld energy was a guess](bug-throttled-job-called-free.md)
- [A wrapped `squeue` outlasted its deadline](bug-wrapped-squeue.md)
- [After a root moved, the others could not pass calls to it](bug-root-moved.md)
- [After a takeover, a silent node was listed at a maximum that had not reached it](bug-narrowed-node-listed-low.md)
- [After an accepted loss, no token worked](bug-accept-loss-locks-out.md)
- [Alerts were missing, false, or silenced by an election](bug-alerts-missing-and-false.md)
- [An "at most" draw was far under the truth](bug-totals-miss-nodes.md)
- [An abandoned `node off` was saved after a later `node on`](bug-off-after-giving-up.md)
- [An agent on IPv6 called the roots' IPv4 addresses](bug-listen-ipv6-dual-name.md)
- [An election restarted tickets and pending alerts](bug-election-restarts-tickets.md)
- [An enclave's shares could pass its budget by a few watts](bug-pool-past-its-budget.md)
- [An import of circuits that was partly undone was "enforced"](bug-import-partly-undone.md)
- [An import passed both a circuit's old and its new limit](bug-import-passes-both-limits.md)
- [An old `slurm off` freed the floor of a node that was booting again](bug-boot-failure-undoes-on.md)
- [An older reading replaced a newer one](bug-old-reading-lands-last.md)
- [An outdated reading set a load's TTL and fallback](bug-old-reading-sets-terms.md)
- [Another meter's readings replaced a load that stood](bug-load-replaced-by-crowd.md)
- [Changes were "enforced" by default, and an outcome could be taken back](bug-outcome-without-evidence.md)
- [Changes were enforced on cuts that no sensor had confirmed](bug-cuts-that-no-sensor-confirmed.md)
- [During a ramp, `cap lower` raised the machine and `cap raise` dropped it](bug-step-during-ramp.md)
- [Energy counters came back lower from a recent copy](bug-energy-from-recent-copy.md)
- [Energy was dropped for good](bug-tallies-unacknowledged.md)
- [Floors stayed reserved for machines that were off](bug-floors-of-nodes-that-are-off.md)
- [Four more ways past a device that ignores its grants](bug-enforced-before-sensors-again.md)
- [Frequent lists billed a job half of its suspension](bug-watch-bills-suspension.md)
- [Going back to 0.1.0 by the manual undid a lowering](bug-going-back-raises-cap.md)
- [Guesses that overshot kept watts from waiting jobs](bug-guesses-overshoot.md)
- [Harmless changes moved the draw under a ramp](bug-ramp-in-seeds.md)
- [Healthy slow devices were named as departing](bug-false-departing.md)
- [In a recovery, floors and caps that did not fit were saved](bug-floors-unchecked-in-recovery.md)
- [Jobs' records took a recovery's epoch for its date](bug-epoch-dates-runs.md)
- [Late hellos of dead runs kept a recovery from beginning](bug-dead-runs-block-recovery.md)
- [Late reports kept a reprieve's watts held](bug-late-reports-prolong-reprieve.md)
- [Leases were lost in failures that are promised to cost none](bug-leases-lost-needlessly.md)
- [Loss cost an enclave with many circuits all its leases](bug-paged-offers-lose-leases.md)
- [Margins on poor sensors outlasted the promise](bug-margins-outlast-the-promise.md)
- [Narrow and revoked tokens did more than their roles allow](bug-denied-calls.md)
- [New disks lost what a running job had drawn](bug-refresh-loses-running-bill.md)
- [New disks, one after another, lost most records of jobs](bug-refresh-loses-records.md)
- [No floor was reserved while the ceiling kept falling](bug-floors-under-falling-ceilings.md)
- [Nobody was cut for devices that ignored their grants](bug-disobedient-devices-cut-nobody.md)
- [Nodes and time were in no record and no gap](bug-nodes-in-no-record.md)
- [Nodes that were off did not count as registered](bug-off-nodes-shrink-limits.md)
- [Nothing named an ended key that was back in use, and a removed node's key could not be ended](bug-ended-key-unnoticed.md)
- [On a poor sensor, a large rise was climbed margin by margin](bug-level-climbs-its-margin.md)
- [One account paid for another's nodes](bug-run-without-identity.md)
- [One distant root blocked usage and backups after a restore](bug-far-root-blocks-records.md)
- [One failed lookup of a user split every job's run](bug-name-lookup-splits-job.md)
- [One flipped bit deleted every job's record](bug-flipped-bit-in-records.md)
- [One machine that was rolled back lost a saved lowering](bug-machine-rolled-back.md)
- [One node that was off allowed enclaves of one node](bug-tiny-enclaves.md)
- [One replayed heartbeat could keep an enclave unserved for good](bug-replayed-heartbeat.md)
- [One slow clock at a restore hid the time that was lost](bug-slow-clock-hides-lost-jobs.md)
- [One slow clock revived an expired token](bug-clock-revives-token.md)
- [One slow disk kept elections from ending](bug-slow-voter-no-leader.md)
- [One wrong clock undid a ramp, or finished it at once](bug-ramps-under-wrong-clocks.md)
- [Previews and `why` missed a saved reading](bug-preview-misses-reading.md)
- [Previews said that nobody loses, or promised watts that were set aside](bug-previews-mislead.md)
- [Records that were deleted on every root were gone after a restart](bug-records-deleted-before-restart.md)
- [Removing nodes that were off left an enclave of one](bug-remove-off-leaves-tiny.md)
- [Repeated, empty and null input was misread with exit 0](bug-input-misread.md)
- [Repeats of a floor kept nodes from being booted](bug-repeated-floor-blocks-boot.md)
- [Restarts forgot a wrong clock, and a limit took its length from one](bug-outvoted-forgotten.md)
- [Rises of different jobs added up to a broken promise](bug-staggered-steps-owed.md)
- [Roots built again from the safe copy admit a revoked admin token (open)](bug-safe-copy-revives-admin.md)
- [Roots built again from the safe copy brought back the first day's cap](bug-rebuild-from-safe-copy.md)
- [Roots over 125 ms apart could not connect](bug-roots-far-apart.md)
- [Roots saved changes to files that had no name](bug-data-unlinked.md)
- [Roots shared one mark, or had one that they could not write](bug-shared-mark.md)
- [Roots that disagreed about their number](bug-root-count-differs.md)
- [Roots that were upgraded from 0.1.0 could refuse different requests](bug-upgraded-roots-refuse-differently.md)
- [Shares stayed a step off on a flat load](bug-flat-shares.md)
- [Tallies were acknowledged before they were on disk](bug-tallies-acknowledged-too-soon.md)
- [Ten safety rules could be removed unnoticed](bug-rules-without-tests.md)
- [The audit passed a job that starved](bug-audit-passes-starving.md)
- [The auditor failed runs that broke no promise](bug-auditor-fails-sound-runs.md)
- [The auditor passed runs that broke a promise](bug-auditor-passes-broken-runs.md)
- [The busy half of a job was cut whenever the other half dipped](bug-halves-take-turns.md)
- [The cap could not be lowered from a machine that reached only the followers](bug-leader-out-of-reach.md)
- [The first cap after a recovery ignored its ramp](bug-first-cap-ignores-ramp.md)
- [The history missed a fall during an election](bug-fall-during-election.md)
- [The key of a node that 0.2.0 had removed could not be revoked](bug-old-removal-keeps-key.md)
- [The lab failed two kinds of run that broke nothing](bug-lab-fails-right-runs.md)
- [The lack of a reading passed for a good one](bug-no-reading-is-no-proof.md)
- [The leader's other work cost it the lead, and nodes their leases](bug-work-delays-heartbeats.md)
- [The manual and the help contradicted each other](bug-documents-contradict.md)
- [The manual's restore dropped what running jobs had drawn](bug-running-bill-lost-by-manual.md)
- [The page showed five states that were not so](bug-page-false-states.md)
- [The preview of a list of jobs showed no effect](bug-reconcile-preview.md)
- [The preview of a repeated start showed losses](bug-repeated-start-preview.md)
- [The prolog ran `squeue`](bug-prolog-runs-squeue.md)
- [The ramp took bookkeeping for demand](bug-ramp-mistakes-bookkeeping.md)
- [The ramp took guesses for facts](bug-ramp-took-guesses-for-facts.md)
- [The ramp was jumped, and drained](bug-ramp-followed-shares.md)
- [The root that saw least wrote the bill](bug-root-that-saw-least.md)
- [The roots' energy counters did not add up](bug-energy-counters.md)
- [The status gave an enforced figure above every cap](bug-enforced-above-every-cap.md)
- [The steps of a restore failed on a new machine](bug-restore-on-new-machine.md)
- [Three bills were wrong at their edges, with no gap](bug-edges-guessed.md)
- [Three tests of real processes failed under stalls](bug-tests-that-raced.md)
- [Time throttled was wrong where a node heard late of a start or an end](bug-throttled-at-edges.md)
- [Time under a named limit was still blamed on the cap](bug-limits-blamed-on-cap.md)
- [Two ditto marks swallowed a circuit](bug-import-ditto-marks.md)
- [Two machines with one ID counted as one, and one machine on two networks as two](bug-two-machines-one-id.md)
- [Two records were wrong after a recovery](bug-restored-run-had-ended.md)
- [Under a ramp, a moved job had to earn its watts again](bug-moved-high-job-climbs-slowly.md)
- [Under distant roots, a survey outlasted the leases that it was to save](bug-survey-waits-out-the-distance.md)
- [Upgraded clusters misjudged which records were lost](bug-lost-periods-after-upgrade.md)
- [Watts were kept for floors that could not be reserved](bug-watts-kept-for-no-floor.md)
- [With distant roots, one death dropped most leases](bug-distant-roots-and-a-kill.md)
- [Wrong bills after a restore or a step of the clocks](bug-bills-in-twisted-seeds.md)
- [`--without` did nothing for a root that ran with another cluster's disk](bug-without-foreign-root.md)
- [`audit --watch` missed an excess while the cap kept changing, and counted removed nodes](bug-watch-grace.md)
- [`circuit import` dropped rows and nodes in silence](bug-import-drops-rows.md)
- [`floors_assumed` was shown with no recovery](bug-assumed-without-recovery.md)
- [`lab import` dropped an unfinished job's preemptor, and played a step as a job](bug-import-drops-preemptor.md)
- [`lab import` misread files that sites export](bug-import-misreads.md)
- [`node off` freed the floors of agents that the roots could not read](bug-off-while-unreadable.md)
- [`root list` called a distant root missing](bug-far-root-listed-missing.md)
- [`root replace` let another cluster's jobs into the bill](bug-replace-keeps-records.md)
- [`root replace` renamed the file of a running root](bug-replace-running-root.md)
- [`root replace` set aside the last copy of a change](bug-replace-last-copy.md)
- [`slurm off` exited "bad input" for nodes that still ran](bug-slurm-off-called-bad-input.md)
- [`status` hid pending changes, and called a limit in effect "coming"](bug-status-hides-what-waits.md)
- [`usage` fails while the leader reads a long feed (open)](bug-usage-waits-for-copy.md)
- [`why` and `job show` missed parts of a job](bug-ended-job-half-answered.md)
- [`why` answered for a running job that was named after an ended one's id](bug-why-answers-for-namesake.md)
- [`why` blamed a manager during a recovery](bug-why-blames-manager-in-recovery.md)
- [`why`, `status` and `circuit list` named the wrong cause](bug-wrong-cause-named.md)

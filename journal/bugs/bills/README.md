# Lessons: bills and records

Most of these entries patch the design of f1db4f7, in which every root worked out its own bill from the nodes' reports, and the roots then chose among their guesses.

- **Choosing the best of several guesses does not converge.** "The record with the least gap wins" favoured [the root that had seen least](root-that-saw-least.md). Each new tie-break let another
  wrong record win ([1](guest-billed-twice.md), [2](paused-root-misdates-tallies.md), [3](bills-in-twisted-seeds.md)), until there were nine. A fact needs one author.
- **Never date a measurement by its arrival.** A pause, a long link or a starved root then moves energy from one job to another ([1](paused-root-misdates-tallies.md), [2](billed-after-the-end.md)).
- **A length is not the difference of two dates.** One step of the clocks billed [an hour for 14 seconds](all-clocks-step.md).
- **Read a counter.** Samples of a job with a rhythm were [10% off](rhythm-misbilled.md), and no choice of moments brings 100 samples within 1%.
- **Copying spreads damage.** With no checksums, [one flipped bit](flipped-bit-in-records.md) deleted the records on every root.
- **Acknowledge only what is on disk** ([entry](tallies-acknowledged-too-soon.md)), and store what is known to be missing, so that an answer can say so ([entry](backup-lacks-records.md)).

## All entries

- [An account could be spelt like a bill's total](account-poses-as-a-total.md)
- [A killed agent lost up to 5 s of its job's energy](agent-killed-bill.md)
- [A step of all roots' clocks changed bills, or dropped a job](all-clocks-step.md)
- [One "no value" from a meter spoiled a limit's proof](all-ones-reading-spoils-proof.md)
- [The end of a large array cost other jobs their energy](array-end-unbills-neighbour.md)
- [A backup without its records replaced a good one](backup-lacks-records.md)
- [A job was billed for time after its end](billed-after-the-end.md)
- [Wrong bills after a restore or a step of the clocks](bills-in-twisted-seeds.md)
- [A run of under a second swallowed the next](brief-run-swallows-the-next.md)
- [A busy job seemed to share every node that it ever had](busy-job-shares-nodes-that-it-left.md)
- [A job whose first run had no time counted as none](changed-job-counts-as-none.md)
- [A job that had ended kept its share until it was cleared](cleared-job-keeps-its-share-of-the-next.md)
- [Clearing a job away billed it if it had ended in the outage](clearing-bills-job-ended-in-outage.md)
- [Clearing a revived job away bills it (open)](clearing-revived-job-bills-it.md)
- [A file's copy was billed past its run's end](copy-outlasts-its-run.md)
- [A run's `corrected` changed between two reads of the same figures](corrected-comes-and-goes.md)
- [Late and divided counts missed the peak](counts-miss-the-peak.md)
- [A pod that waited to be restarted ended at its last crash](crash-looper-ends-at-its-last-crash.md)
- [A date for one node wiped what was measured on the others](crash-looper-wipes-measured-energy.md)
- [A job that was crowded off a node lost its bill there](crowded-jobs-lose-their-bills.md)
- [A crowded node ended its oldest job](crowded-node-ends-oldest-job.md)
- [A crowded job paid for nodes that it had given up](crowded-then-shrunk-pays-for-freed-nodes.md)
- [A guessed end outlasted the scheduler's date](date-snaps-to-a-guess.md)
- [A job that ended in an outage lost its whole bill](dated-end-in-outage-wipes-bill.md)
- [A dated run paid for time that a kept record had](dated-run-overlaps-kept-record.md)
- [Dates added a run again beside its kept record](dates-repeat-a-kept-resumed-run.md)
- [Dates after a restore shrank right records, or ended a job](dates-shrink-kept-records.md)
- [Dates wiped the energy of kept records](dates-wipe-kept-records.md)
- [A root that died in an upgrade stopped all bills](dead-root-in-upgrade-stops-bills.md)
- [A dead root stopped all bills after an upgrade](dead-root-stops-all-bills.md)
- [A denied `job end` shortened a revived job's gap](denied-end-clears-job.md)
- [A job lost its energy while a restore left it in doubt](doubt-outlasts-agents-memory.md)
- [Three bills were wrong at their edges, with no gap](edges-guessed.md)
- [A job that ended while no root led paid for the outage](end-in-an-outage.md)
- [A job whose end was a month's first entry was billed whole in that month](end-just-after-the-month.md)
- [After a restore, `job end` billed until the call with no gap](end-on-trust.md)
- [After a restore, `job end` billed until the call with no gap](end-on-trust.md)
- [An end with a reason wipes energy that was shown](end-with-reason-wipes-shown-energy.md)
- [The roots' energy counters did not add up](energy-counters.md)
- [Energy counters came back lower from a recent copy](energy-from-recent-copy.md)
- [Jobs' records took a recovery's epoch for its date](epoch-dates-runs.md)
- [One distant root blocked usage and backups after a restore](far-root-blocks-records.md)
- [A fast clock on Slurm's controller wiped a bill](fast-controller-wipes-bill.md)
- [The first list after a restore wiped a bill, or doubled a rerun](first-list-after-a-restore.md)
- [With no accounting, the first list after a restore lost runs or doubled them](first-list-and-kept-runs.md)
- [The first list hid the time that its jobs had already run](first-list-hides-earlier-time.md)
- [One flipped bit deleted every job's record](flipped-bit-in-records.md)
- [A foreign root's records were copied, and waited for](foreign-roots-records.md)
- [A forgotten limit passed for the cap in a late count](forgotten-limit-passes-for-the-cap.md)
- [Four scripts failed once in a whole run, and none for the product's fault](four-scripts-on-a-stalled-host.md)
- [A meter that froze at a likely value was believed](frozen-meter-believed.md)
- [A frozen meter misses small changes](frozen-meter-misses-small-changes.md)
- [A frozen part discredited a sound meter](frozen-part-discredits-the-meter.md)
- [Jobs past one day's room were in no bill](full-day-drops-bills.md)
- [A list of 100 jobs took 2 GB, and a job with no record was said not to have ended](full-day-swamps-a-search.md)
- [A list of 100 jobs took 2 GB, and a job with no record was said not to have ended](full-day-swamps-a-search.md)
- [A guessed end hid the time after it](gap-after-guessed-end.md)
- [The gap after a guessed end stopped one reading early](gap-ends-a-reading-early.md)
- [NVML's error and bias were swapped](gpu-error-and-bias-swapped.md)
- [A root that lagged billed a guest's time to its host too](guest-billed-twice.md)
- [A job paid for another that shared its cut-off node](host-pays-for-guest.md)
- [Impossible readings were billed](impossible-readings-billed.md)
- [One flipped bit left a root unable to write its records](inline-page-number.md)
- [A job before a kept record was never billed](job-before-a-kept-record-is-never-billed.md)
- [A job between two restores was never billed](job-between-restores-is-never-billed.md)
- [The count of jobs depended on the order of their records](job-count-depends-on-order.md)
- [A job was dated an hour ahead, and lasted 3 ms](job-dated-by-fast-clock.md)
- [A job was missing from `usage`, with no note](job-missing-with-no-note.md)
- [A job that was requeued to another hall paid in its old one](job-requeued-elsewhere-pays-in-old-hall.md)
- [A job that had shrunk out of a hall went on paying there](job-shrunk-out-of-hall-pays-on.md)
- [A job that was suspended as the roots crashed stayed a gap](job-suspended-at-a-crash-stays-a-gap.md)
- [`usage` miscounted jobs and runs](jobs-miscounted.md)
- [A job that the backup had lost the energy that every file had](kept-file-lacks-older-jobs-energy.md)
- [A kept record was cut at its mean draw, with no gap](kept-record-cut-at-its-mean.md)
- [A kept record ignored the scheduler's dates](kept-record-ignores-dates.md)
- [Kept records still ignored dates](kept-records-ignore-more-dates.md)
- [After a restore, dates could not put a kept record right](kept-records-stay-frozen.md)
- [A date just before a crash wiped a job's bill](late-copy-wipes-bill.md)
- [A job that was found late had too low a peak](late-count-misses-peak.md)
- [A late end notice left a job paying until the month's end](late-end-pays-until-the-months-end.md)
- [A list that came a moment after a restore wiped a job's known time](late-list-forgets-the-last-one.md)
- [A job that shrank out of a hall lost its bill there after a late notice](late-notice-then-shrunk-wipes-bill.md)
- [Roots that started late after a restore dropped jobs](late-start-after-restore-drops-jobs.md)
- [A late status cut a job's run in two](late-status-splits-a-run.md)
- [Time under a named limit was still blamed on the cap](limits-blamed-on-cap.md)
- [A suspension that was dated late cost its job all energy since](list-outage-drops-measured-energy.md)
- [A list put dated time in doubt for good](list-undoes-dates.md)
- [A list of jobs with shares was refused well under the stated limit](list-with-shares-is-refused.md)
- [A resize that could change no bill left a gap](lone-resized-pod-loses-its-bill.md)
- [The jobs of a long list lost their dates](long-list-loses-its-dates.md)
- [Long names of jobs had every list refused](long-names-block-every-list.md)
- [A long namespace had no user](long-namespace-has-no-user.md)
- [A user had two rows in `usage`](lost-notices-split-a-user.md)
- [Upgraded clusters misjudged which records were lost](lost-periods-after-upgrade.md)
- [A job's oldest shares were replaced by later ones](many-changes-bill-the-wrong-share.md)
- [A job at a registered maximum was recorded as waiting for watts](max-recorded-as-catching-up.md)
- [A month's end dropped the gap of a run that nobody saw](months-end-drops-a-lost-runs-gap.md)
- [A month's end made the book forget an outage](months-end-forgets-an-outage.md)
- [A month's end forgot runs before they were counted](months-end-forgets-uncounted-jobs.md)
- [A job that changes partition counts as none in the second](moved-job-counts-as-none.md)
- [A job that moved or ran again was billed wrongly after a restore](moved-jobs-through-a-restore.md)
- [A job paid for a whole node while nobody knew if its neighbour ran](neighbour-pays-for-a-sharers-gap.md)
- [A job newer than the backup had a gap until the first list](new-job-waits-for-first-list.md)
- [A job lost an operator's priority between two of its pods](next-pod-drops-operators-priority.md)
- [A node that was off hid a requeued job's run](node-off-hides-requeued-run.md)
- [Nodes and time were in no record and no gap](nodes-in-no-record.md)
- [A late share did not reach an old job's earlier sums](old-job-keeps-its-old-share.md)
- [The roots' records from 0.3.0 differed](old-records-differ.md)
- [After a restore, `job end` has two meanings](one-call-two-meanings.md)
- [After a restore, a job that had ended was taken to have run on](outage-revives-ended-job.md)
- [A parallel job's bill did not name the circuit that set its pace](pace-names-no-circuit.md)
- [Bills fell behind for good on nodes with a job on each core](packed-nodes-lose-their-bills.md)
- [Each page of a search read its whole day](page-of-a-search-reads-its-day.md)
- [Each page of a search read its whole day](page-of-a-search-reads-its-day.md)
- [A run whose start was dated between two pages was listed twice, or not at all](paged-search-repeats-a-redated-start.md)
- [A paged search repeated a run that a restore had cut short](paged-search-repeats-a-restored-run.md)
- [A search repeated the runs that ended between its pages](paged-search-repeats-runs.md)
- [A paused root billed a job the draw before it](paused-root-misdates-tallies.md)
- [A job's peak was 0.6% above anything that it drew](peak-from-the-job-before.md)
- [After a restore, a piece of a run took the nodes of the job's next run](piece-takes-later-nodes.md)
- [A pod in another hall left its job on old nodes](pod-elsewhere-keeps-old-nodes.md)
- [Two pods' ends were missed in outages](pods-ends-in-outages.md)
- [Three pods' ends were missed in outages](pods-ends-in-outages.md)
- [Three wrong bills after an outage of the Kubernetes connector](pods-in-an-outage.md)
- [Restarting agents just after their managers leaves a gap](quick-upgrade-leaves-a-gap.md)
- [A few seconds of read errors deleted every copy of the records](read-errors-destroy-records.md)
- [Records that were deleted on every root were gone after a restart](records-deleted-before-restart.md)
- [New disks, one after another, lost most records of jobs](refresh-loses-records.md)
- [New disks lost what a running job had drawn](refresh-loses-running-bill.md)
- [A refused list left a job on nodes that it had given up](refused-list-leaves-old-nodes.md)
- [A backup dropped records that were removed but still open](removed-records-dropped.md)
- [A long list that was repeated started no job](repeated-long-list-starts-no-job.md)
- [`root replace` let another cluster's jobs into the bill](replace-keeps-records.md)
- [Roots disagreed on a job's nodes after an upgrade](replicas-differ-after-upgrade.md)
- [A job that was requeued and then suspended paid for its old nodes](requeued-and-suspended-pays-for-old-nodes.md)
- [A second run with a suspension was in no record](requeued-and-suspended-run-unbilled.md)
- [A pod that was resized unseen paid its new share from the outage's start](resized-pod-pays-its-new-share-too-early.md)
- [Neighbours paid for a pod that had vanished unseen](restore-and-restart-unbill-deleted-pods.md)
- [After a restore, a job that had ended came back as unsure](restore-brings-back-a-deleted-pods-job.md)
- [After a restore, measured time was also a gap](restore-counts-billed-time-as-gap.md)
- [A restore dropped energy that a list had vouched for](restore-drops-listed-energy.md)
- [A restore lost the present hour's draw, and its steps could put back an old `jobs.db`](restore-drops-open-hour.md)
- [A restore forgot a step of the clocks after its backup](restore-forgets-late-clock-step.md)
- [A restore made a passing gap final](restore-freezes-gap.md)
- [A restore hid the time that jobs had run in the outage](restore-hides-runs-in-outage.md)
- [A restore that lost every list billed a job past its end](restore-loses-every-list.md)
- [Restoring a backup of 0.3.0 lost the jobs that had started since](restore-of-last-release-loses-new-jobs.md)
- [A restore of many jobs revived them again and again](restore-of-many-jobs-never-settles.md)
- [After a restore, every sharer from a long list kept a gap](restore-of-many-sharers-leaves-gaps.md)
- [A restore shrank the record of a job that had grown](restore-shrinks-grown-record.md)
- [After a restore, a job lost its bill to a doubt about an earlier one](restore-unbills-the-job-after-a-shrunk-one.md)
- [After a restore, a job lost its bill to a doubt about an earlier one](restore-unbills-the-job-after-a-shrunk-one.md)
- [A restore undid an old step of the clocks](restore-undoes-old-clock-step.md)
- [A restore with no `jobs.db` can give a job too much node time](restore-with-no-file-adds-node-time.md)
- [After a restore, a host paid again for its guest's time](restored-host-pays-for-guest.md)
- [A restored job was billed on if its agents had restarted](restored-job-billed-after-reboot.md)
- [Two records were wrong after a recovery](restored-run-had-ended.md)
- [Revived sharers stalled all bills](restored-sharers-stall-all-bills.md)
- [A second restore froze a bill that the first had left short](restores-freeze-a-doubted-share.md)
- [A second restore froze a bill that the first had left short](restores-freeze-a-doubted-share.md)
- [A resumed run was billed on the nodes of the job's next run](resumed-run-billed-on-later-nodes.md)
- [A job that was resumed and then shrank out of a hall pays there](resumed-then-shrunk-pays-in-old-hall.md)
- [A job's total had another owner's energy](reused-id-total.md)
- [A job that ran on through a restore lost its bill](revived-end-unbilled.md)
- [A job with a rhythm was billed 10% wrong](rhythm-misbilled.md)
- [The root that saw least wrote the bill](root-that-saw-least.md)
- [A run between two restores was lost](run-between-restores-lost.md)
- [The queue after a run in another hall was billed](run-in-other-hall-bills-the-queue.md)
- [One account paid for another's nodes](run-without-identity.md)
- [The manual's restore dropped what running jobs had drawn](running-bill-lost-by-manual.md)
- [Runs that were dated late, crowded out or in doubt skipped the month's end](runs-skip-the-months-end.md)
- [Five scripts of bills failed on a crowded host](scripts-on-a-crowded-host.md)
- [A search missed a job on the nodes that it had left](search-misses-earlier-nodes.md)
- [A search could skip a run that was corrected into another day](search-skips-a-run-that-changes-days.md)
- [A second crash hid a pod's first run](second-crash-hides-a-pods-first-run.md)
- [A second restore gave a job node time that it never had](second-restore-adds-node-time.md)
- [A second restore asked for a run by its old tag](second-restore-asks-by-an-old-tag.md)
- [A second restore dropped the run between the two](second-restore-drops-resumed-run.md)
- [A second restore stretches a lost limit](second-restore-stretches-lost-limit.md)
- [A name could hold a formula where semicolons separate](semicolon-makes-a-formula.md)
- [Small services pushed a high-priority job off its nodes](services-crowd-out-the-high-job.md)
- [A share on a node outside its job was taken](share-outside-its-job.md)
- [After a restore, a job paid for its neighbour's share](sharer-pays-for-a-lost-neighbour.md)
- [A connector that lost the API server for 30 s missed deleted pods](short-cut-from-server-unbills-pods.md)
- [A job that shrank paid for the nodes that it had freed](shrunk-job-pays-for-freed-nodes.md)
- [Shrinking out of a hall wiped the bill there](shrunk-out-of-hall-wipes-bill.md)
- [A job that left a hall pays there after a suspension](shrunk-then-suspended-pays-in-old-hall.md)
- [One silent node stopped the bill of all its job's nodes](silent-node-stops-the-bill.md)
- [A step of all a site's clocks doubled a run](site-clock-step-doubles-run.md)
- [One slow clock at a restore hid the time that was lost](slow-clock-hides-lost-jobs.md)
- [A slow epilog multiplied a job's share](slow-epilog-doubles-a-share.md)
- [Every other second left out a part of the slow sensors](slow-sensors-seconds-unmeasured.md)
- [Small shares were rounded at each count](small-shares-are-rounded-each-count.md)
- [A lagging root could pass for a source of records](snapshot-during-a-copy.md)
- [A stale copy of a guest took its host's time](stale-copy-outlasts-guest.md)
- [Five scripts about energy failed while processes were stalled](stalls-and-five-scripts.md)
- [A root that was short of CPU dated changes in the past](starved-root-misdates.md)
- [The search for a job's peak ended too soon](survey-ends-too-soon.md)
- [Tallies were acknowledged before they were on disk](tallies-acknowledged-too-soon.md)
- [Energy was dropped for good](tallies-unacknowledged.md)
- [Three bounds changed bills with no word](three-bounds-were-silent.md)
- [Time throttled was wrong where a node heard late of a start or an end](throttled-at-edges.md)
- [A throttled job was called free, and its withheld energy was a guess](throttled-job-called-free.md)
- [A job that was suspended twice paid on in a hall that it had left](twice-paused-then-shrunk-pays-until-list.md)
- [A run that spanned two months' ends was cut only at the later](two-months-in-one-record.md)
- [A run that spanned two months' ends was cut only at the later](two-months-in-one-record.md)
- [Nodes went unbilled until their agents were upgraded](unbilled-until-agents-upgrade.md)
- [A job paid for a whole node beside one whose end had no date](undated-end-bills-a-newer-sharer.md)
- [A job paid for a whole node beside one whose end had no date](undated-end-bills-a-newer-sharer.md)
- [A job whose end nobody knew took its successor's energy](undated-run-takes-successors-energy.md)
- [A neighbour on a node that is not registered voided a job's maximum](unknown-node-voids-a-maximum.md)
- [A pod that came and went in a long outage was paid for by its neighbour](unseen-pod-is-paid-by-its-neighbour.md)
- [`usage` fails while the leader reads a long feed](usage-waits-for-copy.md)
- [Roots that resumed without a dead one did not switch formats](without-does-not-switch.md)
- [A restored run had too much of the lost time, or too little](witnesses-of-lost-time.md)
- [Roots that started years later pushed their records out](years-off-push-out-the-records.md)
- [A young run's copy kept dates from earlier time](young-copy-blocks-dates.md)
- [A job that began shortly before a crash had no bill](young-job-lost-in-a-crash.md)

# Lessons: watts that did not arrive

- **A controller sees only what it allows.** The mean of a clipped swing is under the setting, so it reads as free. Each cut to that mean lowered it again, [from 3 kW to 1.7](hidden-peaks.md).
- **Small margins add up, and the lowest priority pays for all of them.** Idle nodes' margins [starved the only job](lone-job.md) on a machine.
- **A guess costs most where events are short.** Starting every job at the highest setting misplaced 36% on a stream of light jobs, against 3.8% after [the fixes](guesses-overshoot.md).
- **An estimator can learn its own error.** Lag behind a fall [was learned as noise](falls-taken-for-noise.md), which slowed it further.
- **A case for each shape does not converge.** Round after round of them took the files that break `reuse` from 41 of 330 to 10, and each round broke some that had held. Judge on fresh seeds.
- **A mistake here never passed the cap,** because the ledger checks every raise ([example](pool-past-its-budget.md)).

## All entries

- [A falling demand was taken for noise, or for hidden peaks](falls-taken-for-noise.md)
- [Shares stayed a step off on a flat load](flat-shares.md)
- [A small job among full enclaves was never gathered](full-enclaves-gather-nothing.md)
- [Guesses that overshot kept watts from waiting jobs](guesses-overshoot.md)
- [The busy half of a job was cut whenever the other half dipped](halves-take-turns.md)
- [A node that woke from a hang stayed at its floor](hang-misleads-gauge.md)
- [A job with quick dips was cut down to them](hidden-peaks.md)
- [A parallel job whose demand rose stayed down for good](hidden-rise-holds-a-job-down.md)
- [Why seeds missed reuse, cause by cause](late-watts.md)
- [On a poor sensor, a large rise was climbed margin by margin](level-climbs-its-margin.md)
- [A job that followed a long one stayed under its demand](long-job-slows-the-next.md)
- [A job's light nodes were lifted to its median](light-nodes-lifted.md)
- [A small job starved for other nodes' margins](lone-job.md)
- [Margins on poor sensors outlasted the promise](margins-outlast-the-promise.md)
- [An enclave's shares could pass its budget by a few watts](pool-past-its-budget.md)
- [Every cut of a slow device ended by seeming stuck](slow-cuts-seem-stuck.md)
- [A slow sensor's flag was believed too little, and too much](slow-flags.md)
- [Rises of different jobs added up to a broken promise](staggered-steps-owed.md)
- [The lockstep hint kept watts on nodes that never drew them](hinted-job-strands-watts.md)
- [A raised floor cut a job in lockstep nearly to its floors](lockstep-ignores-raised-floors.md)
- [Hung nodes starved a rack whose limit had room](loose-circuit-cuts-for-hung-nodes.md)
- [A parallel job ran at half speed while a low job had its watts](parallel-job-held-back.md)
- [Slow enclaves kept a dip's watts from quick ones](reuse-beside-slow-enclaves.md)
- [A takeover cut a steady job by a tenth](takeover-cuts-steady-job.md)
- [A job's lighter nodes kept watts for good](light-rank-follows-its-job.md)
- [A job's idle ranks kept taking its busy ranks' watts](idle-ranks-strand-watts.md)
- [Nodes of an unannounced job waited a minute for watts that nobody used](unannounced-job-waits-a-minute.md)
- [A later maximum broke a minimum](later-maximum-breaks-a-minimum.md)
- [Room for parallel jobs took too much from other nodes](room-takes-too-much.md)
- [A job that warmed up was cut before it got going](backfill-strands-watts.md)
- [The raised floors of hung nodes counted twice](floor-of-hung-nodes-counts-twice.md)
- [A low job gets none of the last 0.6% of the cap (open)](low-job-on-crumbs.md)
- [A lowered share kept a node under its highest setting for good](lowered-share-caps-node.md)
- [A restart of idle nodes' agents took a low job to its floor](restarted-agents-floor-a-low-job.md)
- [Peaks of 10 ms in step with the sensor are cut off](reuse-on-brief-peaks.md)
- [Jobs that dip for uneven times leave too much owed (open)](reuse-on-stragglers.md)
- [Jobs that do not wait were given the room of those that do](room-for-jobs-that-do-not-wait.md)
- [Half way through an upgrade, a job in lockstep fell to its floors](upgrade-floors-lockstep-job.md)
- [A slight lowering stalled a parallel job](spot-check-stalls-parallel-job.md)
- [A removed machine stays on trial while it is busy](removed-busy-machine-stays-on-trial.md)
- [Plain jobs still had room that they did not draw](room-that-plain-jobs-leave-unused.md)
- [Tries and leaps outlasted the evidence for them](leaps-outlast-their-evidence.md)
- [Seeds that break `reuse`, by cause (open)](seeds-that-break-reuse.md)
- [An unannounced parallel job on slow devices waited half a minute](unannounced-slow-parallel-job-waits.md)
- [Managers that lack CPU break `reuse` (open)](overloaded-managers-break-reuse.md)
- [Two scores are under their old bounds (open)](two-scores-fell.md)
- [Plain jobs that start or step in turn break `reuse` on `bmc` (open)](light-jobs-hold-each-other-high.md)
- [An agent's restart looked like a rise of its node](restart-looks-like-a-rise.md)
- [Beside budgets of writes, a quarantine's reserve was thinned like a raise](asks-thin-a-reserve.md)
- [Takeovers, moves and a meter's ceiling wore nodes](takeovers-wear-nodes.md)
- [The networks were told that quick machines were slow](quick-flag-unset.md)
- [A node that obeyed its cuts early sank under its demand](early-obeyers-sink.md)
- [A device that ignored its settings taught too high a gain](disobedience-taught-a-gain.md)
- [A keeping node counted as stuck after an outage overtook its cut](outage-overtakes-a-cut.md)
- [A lowering took one part of a job to its floor](lowering-floors-one-part.md)
- [A few late nodes had a large job cut](stragglers-collapse-a-job.md)
- [On slow devices, rising jobs got their watts too late](band-swallows-probes.md)
- [A slightly lower offer withdrew every raise that was still landing](raises-withdrawn-in-flight.md)
- [A takeover or a short cut cost nodes in spanning circuits their watts](stuck-watts-and-parts-wants.md)
- [A lone job on slow nodes lost its watts each time that it got them](tightness-flickers.md)
- [On `redfish`, one guess at a pinned job was too high or too low](redfish-one-guess.md)
- [On `redfish`, a large parallel job was held to what its scouts drew](redfish-scouts-wait.md)
- [On `redfish`, a small high job in a full hall got no raise for 30 s](redfish-high-start-waits.md)
- [On `redfish`, a partly pinned job got too much for too long](redfish-partly-pinned.md)
- [On `redfish`, a stream of short jobs gave up its unused watts late](redfish-short-jobs.md)
- [On `redfish`, a new parallel job's first waits passed for its need](redfish-early-waits-pass-for-a-need.md)
- [On `redfish`, a small job's large step was met late](redfish-step-met-late.md)
- [On `redfish`, waits at barriers hid a small job's hunger](redfish-waits-hide-a-job.md)
- [On `redfish`, a small job's raise came in pieces over 33 s](redfish-raise-in-pieces.md)
- [On `redfish`, a node could not take back its own cut](redfish-own-cut-not-taken-back.md)
- [On `redfish`, a cut or a dip passed for a job's need](redfish-cut-passes-for-a-need.md)
- [On `redfish`, a job whose nodes differ stranded watts](redfish-uneven-job.md) (open in part)

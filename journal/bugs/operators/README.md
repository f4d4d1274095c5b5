# Lessons: what operators are told

- **A preview that restates a request's rules drifts from them.** It missed [overdraws and parts of jobs](previews-mislead.md), [repeats](repeated-start-preview.md) and [a job's old nodes](replaced-start-preview.md). Ask the state.
- **A list that is kept by hand misses entries.** A dozen warnings were in no alert, until [one rule took all the rest](alerts-missing-and-false.md).
- **Unknown is not zero, and an empty list is not "none".** An upper bound must count [the nodes that nobody has described](totals-miss-nodes.md), and a hidden list must say that it is hidden.
- **An error must remember what came before it.** Commands said "nothing changed" [after they had saved](saved-but-said-unchanged.md).
- **Parsers are lenient by default.** Repeated flags, `null` and a malformed query each [made a real change](input-misread.md) that nobody had asked for.
- **State each fact once.** The manual had [29 contradictions](documents-contradict.md), because changes had updated one copy of a fact.

## All entries

- [A broken cap paged nobody, and healthy states did](alerts-miss-and-repeat.md)
- [Alerts were missing, false, or silenced by an election](alerts-missing-and-false.md)
- [Previews and `why` knew nothing of lockstep, and circuits' previews nothing of holds](answers-forget-lockstep-and-holds.md)
- [A job's new range clashed with its own old one](array-range-clashes-with-itself.md)
- [A circuit was said to bind while no manager ran](binds-with-no-manager.md)
- [`power` left a short limit out of the lowest ceiling](ceiling-misses-limit.md)
- [Any change made a limit for every day stop repeating](changed-every-day-limit-stops-repeating.md)
- [A circuit's name did not always stand for its nodes](circuit-names-missed.md)
- [One dead agent closed a whole partition](dead-agent-closes-partition.md)
- [The manual and the help contradicted each other](documents-contradict.md)
- [The draw was summed in three ways, and was up to 40% off](draw-summed-three-ways.md)
- [A fallback that was not yet due counted as an excess](early-fallback-counts-as-over.md)
- [An election restarted tickets and pending alerts](election-restarts-tickets.md)
- [`why` and `job show` missed parts of a job](ended-job-half-answered.md)
- [A manager's outage was blamed on the roots](fall-blamed-on-election.md)
- [A late retry was applied again, and refusals erased the history](forgotten-retry.md)
- [A deadline with a decimal point was ignored](fractional-deadline-is-ignored.md)
- [A ceiling that was passed most of the time paged nobody](held-watts-over-ceiling-never-page.md)
- [`history --since` stopped at 26,000 entries with no word](history-since-stops-short.md)
- [A limit whose hours were moved twice missed part of its first day](hours-moved-twice-skip-the-first-day.md)
- [Two ditto marks swallowed a circuit](import-ditto-marks.md)
- [`circuit import` dropped rows and nodes in silence](import-drops-rows.md)
- [An import passed both a circuit's old and its new limit](import-passes-both-limits.md)
- [A row that began with "# 12" was skipped, and its circuit pruned](import-takes-a-row-for-a-comment.md)
- [Repeated, empty and null input was misread with exit 0](input-misread.md)
- [`job check` left out a circuit's other loads](job-check-beside-a-circuits-meter.md)
- [`job check` passed nodes that could not be switched on](job-check-passes-refused-nodes.md)
- [The history said that `keep` nodes fell](keeping-nodes-said-to-fall.md)
- [A large body under a new token stalled for 10 s](large-body-stalls.md)
- [A change of zone, or a limit's first daily hours, cut its last night short](last-night-is-cut-short.md)
- [An abandoned request undid a later change](late-request-undoes-change.md)
- [Floors that waited to be levelled blocked a higher cap](levelled-floors-block-the-cap.md)
- [A limit held at other times than were typed](limit-times-misread.md)
- [`limit show` said that a limit which held had been broken](moving-watts-read-twice.md)
- [After a takeover, a silent node was listed at a maximum that had not reached it](narrowed-node-listed-low.md)
- [A new cluster recorded a fall](new-cluster-records-a-fall.md)
- [A new leader called healthy nodes silent](new-leader-calls-nodes-silent.md)
- [`node add` of a circuit left its removed nodes out](node-add-skips-removed-rack.md)
- [The page showed five states that were not so](page-false-states.md)
- [The page showed trouble as health, and health as trouble](page-hides-trouble.md)
- [The live page showed another run, and offered what a site lacks](page-misleads.md)
- [A change that left the history was no longer overdue](pending-outlives-history.md)
- [A preview never named a job whose nodes all had a newer one](preview-leaves-out-sharers.md)
- [A preview missed the later hours and days of a repeating limit](preview-misses-later-hours.md)
- [Previews missed a sharer's maximum, and confused the two pins](preview-misses-ranges.md)
- [Previews and `why` missed a saved reading](preview-misses-reading.md)
- [Previews said that nobody loses, or promised watts that were set aside](previews-mislead.md)
- [Previews and checks did not match what then happened](previews-miss-effects.md)
- [`limit show` hid one excess, and invented others](proofs-of-limits.md)
- [Raising a repeating limit was previewed as a loss](raised-daily-limit-previews-a-loss.md)
- [The preview of `ramp set` said that no job would lose power](ramp-preview-hides-loss.md)
- [`/readyz` said 200 when a restart would take the machine to its floors](ready-but-needed.md)
- [The preview of a repeated start showed losses](repeated-start-preview.md)
- [A start's preview left the job on its old nodes](replaced-start-preview.md)
- [A stray's reserve, or a recovery's guess, counted as room](reserve-taken-for-room.md)
- [A restore lost the proof of a limit](restore-loses-proof-of-limit.md)
- [A quick restore showed a second fall, and a return that never happened](restore-shows-a-second-fall.md)
- [`status` said that uncapped nodes stay at their floors](retired-nodes-said-to-be-at-floors.md)
- [A root that was back was still said not to listen](root-that-is-back-is-called-silent.md)
- [A saved change exited "nothing changed", or was in no log](saved-but-said-unchanged.md)
- [A revoked token's page could stay up](signed-out-page-stays.md)
- [The preview of a start left out the job that had those nodes alone](start-preview-leaves-out-the-host-job.md)
- [`status` hid pending changes, and called a limit in effect "coming"](status-hides-what-waits.md)
- [Small wrong answers of previews, proofs and plans](suspected-wrong-answers.md)
- [A takeover left a second unmeasured](takeover-leaves-power-unmeasured.md)
- [An "at most" draw was far under the truth](totals-miss-nodes.md)
- [Nothing names the trial for which a cap waits](trial-blocks-a-cap-unnamed.md)
- [Of several prolongations at once, some were lost](two-prolongations-add-one.md)
- [`job check` blamed the cap for a quarantine, and `cap set` called healthy nodes silent](two-wrong-causes.md)
- [The date 0001-01-01 was taken for none](usage-ignores-the-first-date.md)
- [Valid changes of nodes were refused](valid-changes-refused.md)
- [A cap was said to wait for nodes that had long made room](waits-for-healthy-nodes.md)
- [`why` answered for a running job that was named after an ended one's id](why-answers-for-namesake.md)
- [`why` advised a higher floor during a recovery](why-hides-a-recovery.md)
- [`why`, `status` and `circuit list` named the wrong cause](wrong-cause-named.md)
- [The page said less than the command line, or something else](page-says-less-than-the-command-line.md)
- [The shorter manual disagreed with itself, and had lost some limits](shorter-manual-disagreed.md)
- [`job check` took no days, and played every coming limit](job-check-plays-every-limit.md)

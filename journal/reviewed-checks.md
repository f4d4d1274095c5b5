# Reviews of changed tests and checkers

A test that is wrong may be replaced only by one as strict. These are the verdicts of models that wrote none of the changes that they judged. They rest on reading, unless a run is named.
[The leads](leads/checks.md) have those from before 0.4.0. Added tests are left out.

## Since 0.6.0

Each review read the changed tests, checkers and promises of one area against 7d1bbada. None ran the removals of rules. Changes that were found as strict or stricter are left out.

| Change | Verdict | Outcome |
|---|---|---|
| `four-roots-outlast-a-power-cut` keeps its caches | Weaker: with no caches the roots now wait for `confirm` | A recorded cost. `takeover-undoes-a-confirmed-reboot` plays that case on three roots |
| `rolled-back-founders-overwrite-nothing` says `confirm` before its last look | As strict: the settings must still never pass the saved cap, which must be back in the end | Proposed by a model that had written neither the script nor the rule that such roots wait |
| `TestEveryEventIsPlayedAndRecorded` has five roots | Slightly weaker: that an old disk catches up is now judged only on a punctual host | [Three could rightly fail](bugs/lab/test-loses-two-disks-of-three.md) |
| A node that hides its `settle` is marked as faulty in `registered_test.go` | As strict on the cap, where both mutations are caught. Weaker on `reuse`: one test now needs an operator's clearing | Mended: it hid [a bug](bugs/machines/restart-quarantines-a-slow-settler.md) |
| With `HOW=load`, `later-limit-loses-its-room-for-holds` judges the load's change | Weaker there, and stricter on refusals | Mended, with [the bug](bugs/enforced/later-limit-loses-room-to-loads-and-halls.md) |
| `rehearsal-takes-a-cut-off-agent` and `-hall` give `--rehearse` once `restore` asks for it | An easier case. They prove that the operator is asked. One who answers `--live` for a practice still gets the old cap leased | The first now checks that the rehearsal runs |
| The promises no longer assume that a removed root's data is deleted | Stronger than the product: three scripts broke it | Those are fixed. What is left is a known issue |
| `state/sessions_test.go` runs only the newest format | It no longer covers the rule of format 6 | Mended |
| `judge.py` skipped "what is called enforced holds" after any restore | Weaker | Mended |
| `checkRoomAtWorst` skipped every new or replaced circuit | Weaker than its first form | Mended |
| `cannotBeTested` takes the product's own `BaseRoom` | A credit that is wrongly low excuses itself | Accepted |
| A restored site's ledger is excused all of a hall's `Held`; a hall that joins again is excused its former loan; a regrouping has a move's time | Slightly weaker, and bounded | Accepted |
| `check_site_loads.go` gives no deadline to a hall whose meter reads every second, and adds up settings only | New, but blind to those | Mended. It adds up bounds, and excuses only what a base could not pay of a higher reading |
| A test of a device waits while a job's minimum is above the floor | A weaker promise, which the step down needs | A recorded cost |
| No test of an agent passes a quarantine with a dead sensor, and `checkReserves` skips seeds with holds | Less is covered | Both are covered again |
| The only test of the guard's `Slack` went with the field | That hid `new-guard-passes-idle-parts-to-an-old-agent` | See that script |
| `TestWhichValuesCountAsNew` allows a sixteenth of a rise more | Slightly weaker | Accepted |
| `TestARackIsHeldToOneFeedThoughTheLeaderDiesWithTheOther` reads its PDU over Modbus, and no longer from Prometheus | Its workload was changed after it failed. A scraped meter's margin is now larger, and gave 4.09 kW where it wants under 4. CI no longer scrapes a circuit's meter | It scrapes again, since [the cause](bugs/meters/rack-chases-its-own-swings.md) is mended. One of its waits stays split in two, as a swing holds the load up for 30 s |
| The meters' manual asks for a restart of the readers after a small repair | Weaker than "all returns to normal once the meter is well" | A known issue |
| About 50 scripts stop a manager with SIGTERM, which is now a handover if another is up | They no longer play a death | Mended: the eight scripts in which another manager is up and a death is meant now use `crash`, and are right |
| `TestAHigherFloorIsNotEnforcedUntilTheSensorsConfirmItsRoom` waits apart for the longer test of the device. `TestAMaximumThatEqualsTheFloorWaitsForTheSensor` needs `node clear` | The first has a looser deadline. The second no longer has the maximum enforced by itself once the device is mended. Both still assert that nothing is enforced early | The first has its old deadline again, plus the time of the test's two new steps |
| With shares, the bills' seeds accept a bill that is all gap. Their excuse for a restore covers whole bills, and shared time may be billed at 0 J | Weaker | Mended: gaps must be under 2% beside the time that a restore lost, and no job is excused. A job whose agent stopped may still be all gap |
| No test of package `billing` runs format 6, and `TestARunThatKeepsChanging` changes every 10 s, and no longer 2 | Less is covered | Mended: another test changes every 2 s, and allows 256 stays for 64, as recent ones are now kept. None runs format 5 |
| After a connector's outage, the next job on a node can have a gap, where a sharer used to pay | Weaker for that job | A recorded cost |

### The later changes

An independent review, by a model, read the changed tests, scripts, checkers and promises since 41bfba6f, and some earlier ones that nobody had read. It ran no removals of rules, and only the mutations named here.

| Change | Verdict | Outcome |
|---|---|---|
| `redfish-scouts-of-a-parallel-job-wait` allowed a loss of 35%, and not 30% | Weaker than needed: its control lost 27.7% on real processes, and 25.7 to 28.2% in six simulated seeds | Mended. One run then lost 17.6% |
| `promises.md`: a BMC that disobeys shows in 15 s, and not 2 s. The wait after a recovery is at least 12 s, and not 16 | Weaker on that page. The manual of 0.6.0 had both figures of each pair, and the weaker one was kept | No fix of the product |
| `promises.md`: a reboot with no caches needs `confirm`, and a bare `job end` after a restore leaves a gap | Weaker on availability, and on exact bills | Costs. Its other changes are as strong or stronger |
| `checkFloorsFit` excused any forced leaving beside a guessed node | Weaker, with no bound | Narrowed to the guessed watts, under the cap alone |
| The bills' seeds skipped a record cut at a month's end, until a list came 6 s after a restore | Slightly weaker | Narrowed: only its end is excused |
| `job-gets-its-range` takes the mean of 20 looks | It forgave a short delay | One of the first four must be right too |
| `slips.Check` looked for another part of the secret | It missed a quotation from the third character on | Mended: any six characters |
| `old-manager-never-ends-a-trial` stopped a manager while another was up | It played a handover, and no longer a death | Mended |
| `bmc/login_test.go` loses the case of a changed password, with the fix that it tested | Weaker: no case bounds the tries of two calls that are refused together for good | The case is back, with three tries for two. That is a known issue |
| `TestOneChangeIsBoundedByTheClustersSize` passes the bound on text with circuits | Looser by design: only the body's size bounds the text of a list of jobs | Accepted |
| `TestOnlyALateCutOfASlowDeviceCostsTheOthers`, and the neighbour of a vanished job in `kube/bills_test.go` | Each gives up a benefit that a history with the same signs cannot have: the others' watts, and a bill with no gap. Both still have tight bounds | Accepted |
| A hall's unasked cap counts once the ledger fits it beside its loads | Later than before, but the 5 s still apply | Accepted |
| `thrift` lost its test of likeness to the trainer, with the networks | Its other tests are as strict. Of three mutations of its cuts, they catch one, and `sim/thrift_test.go` the other two | Accepted |
| Scripts went from `FORMAT5` to `FORMAT6` | They assert the same of the pair that may run together. Those whose bug needed a peer of 0.5.0 now only show that an upgrade works | Accepted |
| `restore --live` in the scripts of access and bills; `simlib.sh`; `redfish-short-jobs-keep-unused-watts` | As strict. Every restore there says what it is for, and the last script has three seeds for one | |
| The bills' seeds' excuses for a restore; `checkReserves` with holds; `check_site_loads.go` on bounds; `evidence_test.go`, `registered_test.go`, `meter_test.go`, `formats_test.go`; `later-limit-loses-its-room-for-holds`; eight scripts that use `crash` | Stricter, or as strict as in 0.6.0 again | |

### The last review

Another model, which had written none of it, read each change since 7d1bbada to a script, a library, the simulator, its checkers and promises.md, and each part of a Go test that lost a line. It compared the lists of tests' names, and the testers' 199 files with their copies here. It ran no removals of rules.

| Change | Verdict | Outcome |
|---|---|---|
| `rebuild-with-no-caches-raises-cap` and `-with-new-keys-` kept a plain `--create`, while `init` came to print a cap with it | They no longer played the printed commands, which had become less safe than 0.6.0's | [A bug](bugs/recovery/printed-commands-bring-back-the-first-cap.md), since mended. Its script was run: right on 0.6.0, wrong before the fix, and right after it |
| `first_cap` and `create_roots` in a first creation: the libraries and all other scripts that have them | As strict. The cap is the file's, as before | |
| `first_cap` in a rebuild: `rebuild-from-safe-copy`, `rebuild-after-power-cut-raises-cap`, `new-cluster-file-forgets-epoch`, `create-joins-old`, `plain-create-revives-admin`, `revoke-after-recreate`, `recreate-over-cap` | As strict: the roots are given the file's cap, which in the first three is the stale one | Each was also run with a plain `--create`. Six are right. The last stays at its floors, as no cap has been named |
| `restore --live` in about 110 scripts, rehearsals among them | As strict: it is the old default. Every restore that lacks it is a dry run, a `--rehearse` or an older release's | |
| `old-file-sets-the-cap`, `old-file-is-called-a-recovery`, `new-cluster-records-a-fall` and `genesis_test.go` no longer age the file | Stricter: a fresh file is the harder case | |
| `paused-old-root-crashes-after-switch` has no switch | Nothing looked for its panic | `shut-out-root-passes-for-a-follower` wakes an old root after a switch, and now does. Run |
| `judge.py` excuses whatever loads the site reports above the saved ones | Weaker, with no bound, also in seeds whose halls have none | Bounded by the halls' highest loads. Seeds 2 and 1002 pass, for 60 s each |
| `trial-strands-watts` is no longer listed as open | On 0.6.0 only one of its seeds failed, by unused watts beside a real guard. That kind is still open, and was left with no script | `real-guards-leave-watts-unused`. Of 600 such seeds, 0.6.0 fails 22 and bdfb688b5 fails 21 |
| `checkBill` skips the piece of a cut run after an undated end | It did not demand the gap that it speaks of | Reported. With that demand, CI's seeds and 60 others pass |
| Three tests of formats ask for `Released`, and one more is skipped | Nothing holds format 7 still until it has fixtures | They are strict again once `Released` is 7 |
| `dead-root-stops-all-bills`, `old-format-images-lease-an-old-cap` and `TestDataOfEachFormatOpenWhole` confirm after an upgrade from 0.3.0 or older. The test that said they need not is inverted | Weaker on availability, which the cap needs. The same is asserted afterwards | A cost, in the changelog |
| With that change, `old-backup-drops-energy-since-upgrade` and `old-removal-keeps-key` ran beside roots in doubt, and still passed | The first had 0.12 MJ to lose, and not 3.5. The second served no node | Both confirm, demand their case, and are right. 38 scripts with a reboot were also run. Six end in doubt, and none of those asks for a lease |
| `site-lends-a-load-that-an-old-hall-cannot-pay` and `-that-its-hall-` set the hold before the limit, which they no longer await | The first is as strict: both forms fail on the parent of b21b60264. The second's two forms both pass on the parent of 0fde30f7b, which added it, so it rests on the likeness | Accepted |
| `TestALaterLimitKeepsItsRoomUntilItsStart` and `check_promises.go` keep a promise through a change of its limit | Stricter | |
| The small step in `proof_test.go` has a sensor of 1%, and not 10% | The old case demanded a pass that noise alone could give. A new test has that sensor and step, and demands a pass only of a sound part | Accepted |
| promises.md: the 15 s of a BMC, the wait of 12 s, and `confirm` after a reboot with no caches | Weaker than in 0.6.0 | Each is now a known issue, and in the changelog, which also names the changed assumptions |
| `cannotBeTested` also has the operator clear a device if the floors leave no room for its test | A little wider. No test could run there | Accepted |
| `TestOnlyHungerThatComesSlowlyIsACreep` and eleven tests of 0.6.0 are gone by name | Seven have a successor that is as strict, or a row above. The rest went with their code: older roots and halls, the trainer, `Slack`, and the creep. No script was deleted | Accepted |
| The testers' copies differ in `first_cap`, `--live`, `name_claim`, paths and notes for the linter. `old-root-is-listed-as-recovering` detects the switch by a warning | As strict. That script was run, and has its case | |
| `job-gets-its-range`, `slips.Check`, `guessesLeftOver`, the deadline in `evidence_test.go`, `TestASiteOfTheLastFormatTellsOfRoomOnlyOnceTheSensorsShowIt`, `TestAHallWithNewKeysTakesItsTicketsSpareAndNoEarlierKey`, `TestRampSeeds`, `replaced-start-preview` | As the last review asked, or as strict. The test of keys leaves one refusal to the site | |
| `faults/run` gives a script the minutes that its header names, and runs `alone.txt` one at a time | No script of 0.6.0 has more time. Those on that list meet a quieter host, which they always asked for | Accepted |

Thirty scripts went from `FORMAT5` to `FORMAT6`, and assert the same. This is by reading, and by which release each was first written for.

| Does it still play its bug? | Scripts |
|---|---|
| Yes: the trigger is any switch of formats, or any mixed pair | `without-does-not-switch`, `old-root-opens-switched-data`, `shut-out-root-passes-for-a-follower`, `old-root-is-listed-as-recovering`, `going-back-raises-cap`, `going-back-by-the-manual`, `upgrade-of-a-site` |
| Only without their variant for an old peer | `copy-of-machine-cut-from-roots`, `root-change-drops-other-addresses`. `restart-waits-for-epoch` needs `HOW=network` |
| No, since this move: it needed roots of 0.5.0, which are now refused | `new-connector-shares-with-old-roots` |
| No, nor in 0.6.0: they needed 0.4.0 or older, and show only that an upgrade or going back works | `dead-root-in-upgrade-stops-bills`, `replaced-root-loses-running-bills`, `unbilled-until-agents-upgrade`, `old-manager-never-ends-a-trial`, `agent-upgraded-again-gets-a-twin`, `clone-of-upgraded-agent-shares-floor`, `copy-and-original-both-served`, `copy-with-old-agent`, `copy-with-two-old-agents`, `late-old-announcement-twin`, `old-kept-agent-floods-leader`, `removed-roots-become-aliases`, `restore-after-recreate-floors`, `going-back-cannot-read-roots`, `going-back-leaves-kept-settings`, `last-old-root-blocks-going-back`, `replaced-root-blocks-upgrade`, `paused-old-root-crashes-after-switch`, `upgrade-floors-lockstep-job` |

### After the last review

A third model, which had written none of it, read each later change to a script, a test, a checker or a promise. It also read what the last review had itself changed. It ran no mutations.

| Change | Verdict | Outcome |
|---|---|---|
| `judge.py` bounds its excuse by the halls' highest loads, and `shut-out-root-passes-for-a-follower` looks for a panic | Stricter | |
| `checkBill` demands the gap of an undated piece | Stricter, as the last review asked | |
| The two `site-lends-a-load-` scripts also demand 8 s of holding | Stricter | |
| The removal of the rule "a site lends no load that a hall's silent nodes keep it from paying" is gone, and its code stays | Nothing notices if that line is lost | Reported |
| `checkFallback` skips a limit that does not repeat, once it is applied | Weaker than its first form, which was also wrong: a fallback that is saved then falls due only after the start. No other check counts a hall's fallback under such a limit | Accepted |
| `TestWhatNodesKeepStaysOnTheRampWhileRebootedRootsAwaitACache` and its rule are gone | They went with their code, a second fix of one bug. The script of that bug is unchanged | |
| `promisecheck` restores a site with no `--cap`, and sets the cap afterwards | An easier case for `restore`, whose `--cap` only halls still play. The ceiling is judged as before | Accepted |
| `promisecheck` lets a wider range be refused beside holds or stuck devices, if the refusal names what nodes may keep | Slightly weaker. The manual has that refusal, and the checker does not weigh whether it was due | Accepted |
| `promisecheck` binds a later limit beside holds only once it is called enforced | As strict: the older cases with holds had no later limits | |
| Five scripts of bills left `open.txt` | They are unchanged | |
| `kube/bills_test.go`, `paging_test.go`, `trials_test.go`, the tests of `meter`, and calls of `DateStakes` | More cases or assertions, or they follow the source | |

### The final changes

A fourth model, which had written none of it, read each change since 032ab51d to a script, a test, a checker or a promise, and what had been merged just before that commit. It ran no mutations.

| Change | Verdict | Outcome |
|---|---|---|
| `TestARampTakesNoWaitsAtBarriersForDips`, the manager's test of the same rule and `ramp-holds-a-job-where-it-waits` went with [a fix that was undone](bugs/ramps/ramp-wears-a-steady-parallel-job-down.md) | Weaker: the bug is back, as in 0.6.0. That script showed an open bug even with the fix | The script is back, as an open one. It was run, and the job lost 73% of its work. The promise of a ramp is stronger again |
| The test of a silent DaemonSet's node waits 5 s for its room, and not 1.5 s. The manual says the same, `pods-run-at-once-after-a-quick-boot` is open again, and a rule's removal went with its code | Weaker, as [that fix was undone](bugs/machines/blip-floors-daemonset-nodes.md): it broke the promise for a cut of 2 s. The manual of bdfb688b5 said 10 s. The test now also forbids a second cut | A known issue |
| `pods-run-soon-after-a-lease` boots in 5 s, and not 4. A tester's script that wants the room within 4 s was not taken | Weaker: the limit follows the product, which needs about 4.3 s | The same known issue, which names 5 s |
| `node-add-of-bmcs-floors-a-running-job` waits until its nodes are listed as answering | Its timing was changed after it failed. In four runs, a preview in the first second had said that no job would lose, beside a line that the nodes do not answer. Nothing judged that any more | It previews at the old time too, which must be right or have that line. That is still slightly weaker. In four more runs, both previews were right |
| `checkOverdueLoads` excuses a hall's highest recent base, and not today's | Slightly weaker, and bounded: only for a hall that is out of touch or has a distrusted device, and for one more lowering's time. No seed is named that needs it | Accepted |
| meters.md: a meter that is partly repaired, or well for 10 s, can be believed again while its nodes draw little, and so can one that misses whole nodes. A repair must also be larger | Weaker on that page. The old rule believed more broken meters | All are known issues |
| meters.md: a pardon needs the other loads as high as just before the catch, and no longer as before the fault | Weaker: it now says what the reader does. It was written after `input-lost-while-idle-is-pardoned` broke the old words | That script demands the old promise, and stays open |
| quarantine.md: a test can hold a job eight times as long on a noisy sensor, and a narrow range can need minutes with any sensor | Weaker. The second was written after `steady-gpus-do-not-finish-a-test` broke the old figure | Costs, now in the changelog. That script stays open |
| bills.md: a date that comes too late for a correction leaves a gap, and reading the kept files can take 10 s | As strong: that time had no gap before, and the figure is only more exact | |
| The bills' stories allow 2 s a node where dates are whole seconds | As strict: only new seeds have such dates, and the manual allows that much. CI plays none of those | |
| The stories' new check, that a right bill gets no gap from a restore, is off but for eight seeds | New. A run of 600 seeds failed 29 | A known issue. `TestStoriesThatStillFail` has some |
| `TestRootsInDoubtTakeAManagerToCutNodesThatKeepTheirSettings` waits 9 s, as does the manual | Later than 3 s, but bounded on both sides. 0.6.0 had no such cut | Accepted |
| `TestACopyThatOutlastsItsRunIsChargedOnlyForWhatIsSure` has 200 ms less gap; `hung-blade-starves-its-neighbours` allows 10 s for 30, and watches the neighbours; `trials_test.go`; the removal for a hall's silent nodes is back | Stricter | |
| `many-bmcs` reads the unit of the total draw; 46 more scripts are in `steady.txt` | Stricter: it had taken megawatts for kilowatts, and could not set its case up | |
| `counts-at-their-limits` and `woken-roots-floor-keeping-nodes` joined `open.txt` | They are unchanged, and have failed | Known issues |
| `Released` is 7, and the storms and two tests of sites use `OldestRunning` in its place. `format6_test.go` became `formatextras_test.go` | Stricter: format 7 is held still. Upgrades are still played from format 6, whose fixtures are asked the same | |
| `many-kept-records-hide-a-dated-job`, `stories.py`, `proof_test.go`, the tests of `meter`, the other rules' removals | As strict: a setting with the old default, more cases, or they follow the source | |

## Since 0.5.0

The review read every changed or deleted line of `faults/`, the auditor, the simulator's checkers and promises.md, and every removed line of a Go test outside the estimator and the old trainer. It compared the lists of tests' names, too.

### Looser, and made strict again

| Change | What was lost | Now |
|---|---|---|
| "Let slow nodes stay near their shares, and ask for the difference" wrote a new `sim/band_test.go` over the old one | Six tests of a ramp's band, which nobody had listed as changed. `band-on-regular-dips` ran no test and was called right, and one rule's removal named a catcher that did not exist | All six are back, unchanged, and pass. The new test is in `slowshares_test.go`. No other script or catcher names a missing test |
| `tags-collide` forgave a gap of a tenth | A collision that cost a job a tenth of its time would have passed | A third job, with a tag of its own, shows how long the agent stalled. Only that much is forgiven |
| `restart-at-another-port` gave the answers 5 s more | Nothing asked at once that the eight have leases | It asks their devices, which a stalled leader does not change |
| `import-partly-undone` and `move-partly-undone` undid the change as soon as it was pending | Their case is an undoing of nodes that have already obeyed, and that had become a race | They wait until only the paused agent is awaited. Both fail on the programs that had the bugs, 8c6eea0 and the parent of b3e6e462. So did the looser versions, in one run each |
| `without-does-not-switch` moved to 0.5.0 | That release bills without a switch, so the script passed with `--without` left out | It also demands that 0.5.0 refuses the data, and fails with the option left out |

Each of the five scripts was then right once, and once with `CONTROL=1`.

### Looser, and left so

| Change | Verdict |
|---|---|
| Three tests of stored formats ask for fixtures up to `Released`, in place of `Newest` | Nothing then holds format 6 still. They must go back to `Newest` once it has fixtures |
| `TestTheShippedNetworksLoseLessThanUntrainedOnes` and `room-hides-the-slow-network` went with the old trainer | No test took their place. By hand, the trainer's `check` gives the shipped weights 0.97 (`quick`) and 4.77 (`slow`), and weights of zero 6.17 and 12.69. The estimator's other deleted tests were of the mechanisms that went |
| `sim/thrift_test.go` judges no `reuse` on `redfish` | The tests are new, and the bug is a known issue, but the excuse is wider than it. Without it, only one case of ten and one seed of eight failed. A seed that breaks `reuse` also ends there, so its later checks do not run |
| `TestARestoredRunLastsForAsLongAsAWitnessVouchesForIt` lets a run be one renewal short, if that is shown as a gap | Accepted. The old bound of 1% fails today, at 32.55 s of 33. But 0.5.0 gives the same figure with one seed of eight, so the old test passed by the phase of a grant. Too much time is refused as before |
| The first rule of `reuse` takes the ideal every 10 ms, in place of 100 | Accepted. The rule asks for the lowest ideal, and the coarse samples missed dips. It made `reuse-on-brief-peaks` right with no change of the product |
| Kubernetes' test forgives a gap of 2 s | Accepted. It never forgives a bill that is too high, and only a gap that the bill shows. The test in virtual time has no stalls to forgive |
| A BMC that ignores writes may pass the cap by 33 W | Accepted. That is twice its sensor's error, which promises.md excepted in 0.5.0 too, and it applies only while that BMC ignores writes |
| `fallslib.sh` judges a change of the cap by its exit status | Accepted. Any note that a saved change printed had counted as a lost change. Failures and changes that the history lacks still count |
| Some 25 scripts of mixed clusters run 0.5.0, in place of 0.3.0 or 0.4.0 | Their assertions are the same, and the older programs are now refused. Those about a switch of formats or going back still have their triggers. By reading, those about an older agent's or manager's ways, or about a release with no bills, have not: they only show that the mixed cluster works. `paused-old-root-crashes-after-switch` has no switch any more, and `shut-out-root-passes-for-a-follower` has its case |
| Five scripts and several Go tests about older programs are deleted | Each demanded a refusal or a stand-in that went with those programs |
| Four scripts clear a job with `job clear`, in place of `job end` | The bounds are the same, and one no longer accepts a refusal. The old call now bills the job, which promises.md states |
| `sim`: `clearMended` clears a mended device as an operator would | Accepted. It does so only where no load can test the device, and the excuse `cannotProveItself` is gone from both checks of `reuse` |
| `sim/check_holds.go`, `check_site.go`: a machine whose whole range is reserved, and a cut-off `keep` hall | Accepted. The first counts no watt twice. The second is promises.md's term for kept settings, and begins only once the hall has given its site up |

### Promises

No sentence of 0.5.0 is cut, but the assumptions are more.

| Addition | Verdict |
|---|---|
| A device that has not been caught obeys; a quarantine may delay `reuse` for good | Weaker than 0.5.0's words. The first was never true of the product, and the second is the price of a safer `cap`. The [arguments](quarantine.md#a-lowering-in-a-dip) hold, and say that a spot check could part one pair. The scripts still demand the right answers |
| Which roots are real; `job end`; a frozen meter; `node on` after a takeover | The pairs of histories do look the same, but for [one script](same-histories.md#checked) |
| Devices with no timer, and four assumptions about BMCs | They bind only those who register such devices, which 0.5.0 refused |
| A swing in step with the meter and the sensors may pass `feed` | A choice and no impossibility: `other_most` is always safe, and [a proof from the settings](meter-swings.md#options-that-lost) was not built. The model has 2 such cases in 10,000, of up to 0.12%. The auditor has no such excuse |

### As strict, or stricter

| Change | Why |
|---|---|
| `lib.sh`, `sitelib.sh`, `run`, `shared-mark`, `own-twin-by-family`, `roots-far-apart` | A failed set-up now exits 2, which counts as wrong. The waits come before any trigger |
| `slurmlib.sh` | It only ends `slurmd` after the verdict |
| `max-held-enforced`, `dead-hall-blocks-others-resume` | One waits for readings to compare, and the other for its set-up. The verdicts are the same |
| `kept-record-ignores-resize`, `requeued-and-restarted`, `requeue-in-outage-bills-the-queue` | The bound follows the true time. On a quick host it is 237.5 kJ for 240, about 13 s for 14, and about 19 s for 20 |
| `going-back-by-the-manual`, `going-back-leaves-kept-settings` | They follow today's steps. The first no longer ends the holds or renumbers the roots, which is harder |
| `rename-takes-shared-node`, `upgrade-forgets-first-removal`, and two scripts that give `--gone` | They follow shared bills, an upgrade with a stop, and the new confirmation. The first now demands a figure within 5% |
| The seeds of losses leave `Create` off one founder when none is a member | Emptied founders that are all told to create rightly make a second cluster. Every other seed is as it was |
| `sim/check_recovery.go` | A cap that the operator named counts, though a stale load passes it, if it is no lower than the last. Nothing may pass that cap |
| A metered run's time zero waits for the first cut | That cut gets the time of any lowering. So no run judges `feed` while a reader first starts |
| `audit/{limits,holds,outcomes,health,ledger}.go` | They differ only with a meter, or a `write` over 2 s, and 0.5.0 had neither |
| Tests that name three devices, in place of all | They are 0.5.0's three. The simulator's ten were also run on `gpu`, and pass |
| The rule against importing `testing` | It is checked apart, and excepts one package of the Redfish library |
| `spareSlowCuts` | It is the product's, and no check. It spares only a node that is heard and within its landing time, and the ledger still holds that node's watts |

### The last changes

A second model read the changes that came after that review.

| Change | Verdict |
|---|---|
| A seed plays on after unused watts | Stricter. It still fails `reuse`, and the later checks now run |
| `sim/thrift_test.go` excuses `reuse` in one test and one seed, in place of all | Stricter |
| `TestACapThatFallsInSmallStepsCostsFewWrites` starts at 198 kW, in place of 191 | A changed workload. Both cases were run at 191 kW too, and pass |
| `far-roots-shift-bill` takes the truth from the job's dates | As strict while the job ends at most 19.7 s after the agent's launch. Looser after that: its bounds widen, and a late end offsets the bug, so on a crowded host it can pass without its case |
| `dated-sharers-through-a-restore` and `ended-sharer-keeps-its-share` leave out the time in which a job is alone | The first took that time from the bill, with no bound, so a job that was wrongly billed as alone would have passed. It now demands 85% shared. The second has its bound |
| `records-disk-full`, `end-just-after-the-month`, `big-requeued-job-blocks-dating`, `dbdlib.sh` | Only the set-up has more room or time. The first now also demands that records are written before the disk fills |
| The auditor's speed-ups | The same rules, by reading. The new memory of `reuse` has a test against a plain minimum |
| The consensus seeds follow a late removal | As strict. Only a root that the committed membership has dropped is spared catching up |
| Three tests of formats ask for `Newest` again, and shipped weights are compared with zeros | That ends two of the cases above that were left looser |
| `swings_test.go` tells the reader of sensors' gaps | Its first test draws no sensor with a gap, so it is as it was |
| `TestALimitThatIsTooNearForItsRampSaysSo` has other figures, and `unheard-bmc-counts-at-floor` rejects a second wording | The reviewer's own, and so not reviewed here. The old figures were not the ceiling's, which a new test compares the note with |
| promises.md | It loses the exception for BMCs with no energy counter, which makes it stronger |

## From 0.4.0 to 0.5.0

### Looser

| Change | Verdict |
|---|---|
| `sim`: `reuse` counts a device that nothing can test at its highest setting (`cannotProveItself`) | It excuses a broken promise in 9 of the first 1,000 seeds, and did so in that bug's own script. `simulate seeds`, `replay` and all scripted tests are strict again. The seeds that CI plays keep the excuse, for at most 5 minutes. Three of them need it: 8, 33 and 88, which are now in `trial-strands-watts` |
| `trial-strands-watts` dropped three seeds that had come to pass | They are back, and pass |
| `audit --watch` in a hall goes by a device's label | It left out a node that is off, if its agent knew every root by another address. [Mended](bugs/lab/watch-counts-node-that-changed-halls.md), unless the node never answers during the watch and the watch's cluster file has none of those addresses. 0.4.0 counted every hall's devices, which was wrong |
| `train`: networks were scored with `NoRoom` | Restored. The trainer scores with room, and CI judges both ways. With room the slow network loses 0.956 of an untrained one's loss, against a bound of 0.95 and 0.942 in 0.4.0. That one case is the expected failure `room-hides-the-slow-network`. No fix was tried |
| `TestSwitchingANodeOnIsChargedForTheJobsThatWaitForNodes` is gone | It went with [a fix that was undone](bugs/roots/node-on-is-charged-too-little.md). 0.4.0 had neither |
| promises.md: "A floor that is raised while its node hangs … is reserved only when the node answers" | Removed. 0.4.0 reserves it, so that was a bug, since [mended](bugs/machines/hung-nodes-floor-is-not-reserved.md). It also weakened `node on`, which is [mended](bugs/enforced/node-on-skips-a-raised-floor.md) |
| promises.md: only some peaks of under 0.25 s add up | Removed, as it narrowed "within 2 s". `small-brief-peaks-hide-overdraw` fails, as it does on 0.4.0 |
| `TestACopyDoesNotDeposeAHallThatHasLeftAndStillTalks` swapped its case for another, and then became a test of the leader alone | The simulator plays both cases again, beside that test |
| `spotchecks_test.go` is gone, and promises.md said that no sensor vouches for a node that wants less than its setting | The test went with a fix that was undone. The sentence is removed. `overdraw-in-a-long-dip` and `takeover-skips-spot-check` demand the right answer |
| The manual let a trial strand watts, room break `reuse` on 2 of 55 `bmc` machines, and a dead root stop bills in an upgrade from 0.3.0 | It now calls each a known issue |
| `audit/{owed,replay}.go`, `reuse/gauge.go`: a hung node's watts are owed to nobody (`audit-owes-held-watts`) | Accepted. The old check demanded what `cap` forbids, and `reuse` is promised only while nothing has failed. It passes 3 of the 3,000 records below that 0.4.0 fails. All three have a hang. Two were owed for just 10 and 10.1 s. In the third, by reading, the allowance falls on fewer nodes |
| `sim/check_{holds,limits,schedule}.go`: silent nodes' settings may pass a named limit | Accepted, as the promise has that exception, and no seed of 0.4.0 had both a hold and a limit. The old rule fails 33 of 300 such seeds with no planted fault. With limits applied too late it fails 56, and the new one 7. The excuse also gave settings a `settle` more than their 5 s, and no longer does; 1,200 seeds pass |
| `sim/check_outcomes.go`: for `node on`, a hung node's kept lease may cover its raised floor (`coversFloor`) | The old rule demanded the double count that was the bug. But the new one also credits the node with the enclave's unassigned watts, which others can still get. With the product's comparison removed, 1,000 seeds from 400000001000 gave two early answers, and it caught one. Also demanding `HungAt >= TargetFloor()` rejects both, and no answer in the first 2,000 seeds with holds. The check now demands that |
| `TestALoggerThatIsLeftRunningCostsNoOtherNodesReadings` swapped its case for another | Nothing called for dropping the old one: it was run, and passes. Restored |
| `TestALimitForAllSevenDaysRepeatsAndHasNoEnd` lost its case with an end, in f60f39c5 | Likewise. That case tested a fix of f94cc21f. Restored |
| plan.md no longer says that a column such as `total_node_energy_kWh` is the whole job's | The sentence was changed in answer to an independent test, whose script was not taken. No release had the sentence, and 0.4.0 reads that column as one node's too. The manual now has this example |
| The manual gave `quick-upgrade-leaves-a-gap` and `moved-job-counts-as-none` as plain rules | It now calls each a known issue |

### As strict, or stricter

| Change | Why |
|---|---|
| `audit`: `reuse.go`, `samples.go`, `score.go` | A synchronous job excuses only itself, and the machine's sum while it runs. A hung node's watts are owed to nobody, as the promise says |
| `audit/outcomes.go` | A request's lowerings are room for its raises. The floors in the devices must still fit the ledger at every instant |
| `reuse/gauge.go`: the lead of a job in lockstep is owed to nobody | The manual only permits that lead. The job is still owed its pace |
| `audit --watch` passes settings with no deadline | Only if the roots list the node as `keep`. If they do not list it, the look is not judged, and the exit code says so |
| `sim/check.go`: a leaving hall's cap follows its base | Each such fall has the time of a lowering |
| `sim/check_floors.go`: `node off --spare` | It counts as a plain `node off` only for a machine that is losing its lease |
| `sim/check_floors.go`: levelled floors | A limit must fit the floors both before and after the lowerings. The new rule caught [a fault of that very fix](bugs/enforced/cap-leaves-no-room-for-a-raise.md) |
| `sim/check_site.go`, `storm_site*.go` | It sums more halls, and keeps caps through a restore. Its new excuses cover only halls and times that had no check |
| `sim/billing*_test.go`: an end that only a list dates | The rule applies only to dates that the generator did not withhold before. Nothing after the true end may be billed. "Only a file has it" demanded the bug, and now has its neighbour's bounds |
| `TestASettingThatIsKeptThroughAWrongNodeOffIsReservedOnceHeard` | It demands the same reserve, never less than the setting afterwards, and the floor in the end |
| `TestAReadingSaysHowMuchOfItStandsInForFailedSensors` | It demands an exact figure, and 0.4.0 did not have it |
| `removed-hall-stalls-node-off` uses real processes in place of a seed | `removed-hall-stalls-replaced-nodes` has the rest of the seed's story. Both were run: wrong on 0.4.0, and right now |
| `cluster/{cache,edits,roots}_test.go`, `client/rehearsal_test.go` | A removed address may be asked, and must not be believed. They try more cached lists |
| `TestALimitForAllSevenDaysHasNoEnd` | `TestALimitForAllSevenDaysRepeatsAndHasNoEnd` took its place, at the API. Restored |
| `consensus/loss_test.go`, `requeues_test.go`, `repeated-revocation-misses-circuit` | More cases, or fewer accepted answers |
| Three scripts in `faults/machines` wait until both nodes are above their floors | Only the set-up changed |
| Two rules of `cmd/simulate`; `aliases_test.go`, `manager/roster_test.go`, `datagram/roots_test.go`, `pace_test.go` | They follow the source, and assert the same |
| `audit/{audit,health,holds}.go` | Stricter. Both auditors judged 3,000 drawn records, each with a planted late cut or starved job, some hold or none, and up to two faults. Today's finds 87 more late cuts and 7 more breaches of `reuse`, and misses no late cut. `misplaced_pct` is the same in all. None had halls, moves or the lockstep hint |
| `audit/{debts,moves,work}.go`, `reuse/judge.go` | A replaced move no longer excuses a job for good, and a synchronous job gets a second account. `work.go` computes the same |
| `sim/check.go`, `excuseKept`, `storm_repairs.go` | After a restore with holds, named limits are checked again after 5 s and a `settle`. That wait had no bound |
| `sim/check_{debts,reuse}.go`: `askedOf` | It follows the manual for shared nodes, with code of its own. Of 300 seeds, it fails 60 if minimums are ignored, where the old rule fails 55. It fails 11 if only the foremost job counts |
| `loweringinadip_test.go` | All nine cases fail on the commit that had the spot check |
| `TestALimitForAllSevenDaysRepeatsAndHasNoEnd` | It had come to look only after a `limit set`. It looks after the `limit add` again. Restored |
| `root/halls_test.go`, `consensus/forks_test.go`, `sim/{room,trials}_test.go`, the rule for `followSuccession` | More cases, or the same removal in another file |
| `billing/book_test.go`: undated time takes nothing from a run that began within it | The model follows a new rule of billing. It still demands exact joules and gaps |
| `wire_test.go`: a hall's terms have `Joining` or `Untested` | `Untested` is new, and the limits on size are the same. That no hall needs both was not checked |
| `wattlease-guard/notice_test.go` lost its wait of 5 s | It went with that timer. `root/retiring_test.go` tests the answer that took its place |
| `TestATrialsRangeIsNotFreeForAMomentAfterATakeover`, `guarded_test.go` | The first watches the draw at every step, in place of one field. The second awaits a certain message, in place of any |
| The tightenings above: `RunStrictly`, `least` in `sim/check_holds.go`, the watch behind NAT, `train` with room, and `scarce.groups` | A second model read them. Each only adds cases or removes an excuse |
| `TestARunSinceTheNewestKeptRecordIsCharged` names a record that was not reopened | The old case was run. It now gets the true 22,000 J, where it demanded 18,000 J and a gap |
| `TestARunHasOneRecordIfNothingComesLate`: the nodes report a draw | The old case was run. Its nodes used energy and reported no draw, so a higher peak was found later, and the manual allows that correction |
| `TestAJobCountsOnceInWhateverOrderItsRunsArrive` | It demands each day's count in place of a mark, and that no record changes |
| `slurm/reconcile_test.go`, `TestNewTokensTakeNoRevisionOfALostChange` | Each demanded a bug. Both still demand exact answers, and have one more case or condition |
| `tally_test.go`, `unreadable_test.go`, `sim/{billing,levelling,rampholds,rearranging}_test.go` | More cases, seeds or assertions |
| `cominglimits_test.go`, `confirm_test.go`, `apiserver/recovery_test.go`, `sim/servers.go`, `clustertest` | Only the set-up moved, or follows the source |
| `sim/room_test.go` lost its case "on exact sensors" in b1c38b86 | It is back, unchanged |
| Three scripts in `faults/slurm` start a network of their own | Only the set-up differs from the testers' versions |
| `levelling-hall-leaves-above-its-base` accepts a refusal of `site leave` | It still demands that the devices' settings fit the site's cap |
| `steady-noisy-slow-job-keeps-room` is its tester's first version | The corrected one is now `noisier-slow-job-keeps-room`. `dates-repeat-a-running-jobs-kept-run` had been left out too. All three passed, in one run each |

### Rule removal

A whole run of `simulate removals` on 41e3b054 took 26 minutes on 6 busy cores, or 117 minutes of CPU. Tests caught 519 of its 522 removals, four of them in a second run after a fault of the build cache.

| Rule | What was wrong | Now caught by |
|---|---|---|
| a restarted root waits to be admitted (trap 3) | Its removal no longer compiled. CI only parses each removal | Its old test |
| a ramp keeps the watts of nodes that move | Another line stands in for it during a short move | `TestAMovingNodesWattsStayInTransitForAsLongAsItIsLeaving` |
| nobody joins a succession that has overlooked a member | No test failed, and 0.4.0 listed none | `TestAReplicaThatHearsALaterMemberJoinsNoSuccessionWithoutIt` |

### A test that passes by its seeds

`TestOthersMarginsDoNotStarveASmallJob` is as in 0.4.0. Its case with a large steady job demands 2,200 W of seed 1, and of the mean of the first eight.

| 96 seeds | Mean | Seeds under the bound | Groups of eight under it |
|---|---|---|---|
| 0.4.0 | 2,327 W | 12 | 0 |
| 41e3b054 | 2,252 W | 27 | 2 |
| That, with no room for parallel jobs | 2,367 W | 6 | 0 |

So room costs that job about 115 W a node, and the test's own group is the best of the twelve, at 2,314 W. `margins-starve-a-small-job` plays all twelve, and is expected to fail. No fix was tried.

### A seed that fails

`simulate replay 400000000264` breaks the check `extension` at a3a62175. A `keep` node's agent restarts twice, and `dropKeptSetting` then moves a deadline on, though that run has had no grant.
The setting is the floor before and after, so no watt is at stake. With that one case excused, the rest of the seed passes. Neither the agent nor the check was changed.

The five scripts that this review made strict again were then read by a model that had not written those changes. Each asserts at least what it did before.

# Lessons: the word "enforced"

- **Success must not be the default.** "Enforced" first meant that nothing was known against a change, so refused, lost and undone changes all got the word
  ([1](outcome-without-evidence.md), [2](lost-revision-enforced.md), [3](undone-change-enforced.md)).
- **An acknowledged write is not a lower draw.** A device that ignores its setting reads it back like a sound one, and only its sensor differs ([entry](enforced-before-sensors.md)).
- **No reading is not a good reading.** A pause, a restart, a takeover, a move and a short silence each made a doubt vanish ([1](no-reading-is-no-proof.md), [2](cuts-that-no-sensor-confirmed.md)).
- **A rule that each kind of request must remember gets forgotten.** The wait for sensors was added to caps, then to floors and loads, then to [`node on`](enforced-before-sensors-again.md), then to ramps.
  Comparing what is asked of each node before and after [replaced such a list](undone-change-enforced.md) with one rule.
- **Add up the time; do not ask for an unbroken run.** "A second of high readings in a row" never comes from [a job that dips](swinging-overdraw.md).
- **Delay the word and not the watts.** Making every handover wait for a sensor would have slowed the main job for the sake of a message.
- **One word needs one rule.** Outcomes learned to wait for sensors while `status`, the page and the metrics [each went by the ledger](shown-before-sensors.md).
- **Count in readings, and not in seconds.** A memory of 250 ms [holds nothing](short-dip-on-slow-sensor.md) on a sensor that reads once a second.

## All entries

- [A device was named for a grant that it was never given](blamed-for-unwritten-grant.md)
- [Changes were enforced on cuts that no sensor had confirmed](cuts-that-no-sensor-confirmed.md)
- [Nobody was cut for devices that ignored their grants](disobedient-devices-cut-nobody.md)
- [The draw shown passed what the nodes can take](draw-past-the-hardware.md)
- [The status gave an enforced figure above every cap](enforced-above-every-cap.md)
- [Four more ways past a device that ignores its grants](enforced-before-sensors-again.md)
- [A lowering was "enforced" before any sensor could object](enforced-before-sensors.md)
- [A ramp, and a priority given at a start, were enforced once saved](enforced-once-saved.md)
- [A hall's fallback, or a change of the limit itself, took a promised room](fallbacks-and-changes-take-a-promised-room.md)
- [Healthy slow devices were named as departing](false-departing.md)
- [A mended device stayed at its floor](gain-learned-from-disobedience.md)
- [An import of circuits that was partly undone was "enforced"](import-partly-undone.md)
- [A doubt outlasted the dip that had caused it](later-dips-prolong-doubt.md)
- [Another meter's readings replaced a load that stood](load-replaced-by-crowd.md)
- [A lowering that a recovery had lost was called enforced](lost-revision-enforced.md)
- [The lack of a reading passed for a good one](no-reading-is-no-proof.md)
- [A job's range was called enforced under a manager that ignores it](old-manager-ignores-range.md)
- [Changes were "enforced" by default, and an outcome could be taken back](outcome-without-evidence.md)
- [A long pause of its job cleared a device that ignores its grants](pause-clears-overdraw.md)
- [A start that a pin overruled was previewed and reported as a gain](pinned-start-said-enforced.md)
- [A limit that had been raised was called enforced at its first value](raised-limit-said-enforced.md)
- [A short dip confirmed a cut on a sensor that averages](short-dip-on-slow-sensor.md)
- [`status` said "enforced" over devices that ignored the cut](shown-before-sensors.md)
- [A rack's draw left out silent devices that ignore their grants](silent-overdraw-not-in-draw.md)
- [A slight overdraw was never named](slight-overdraw.md)
- [A device with a slow sensor was named late](slow-sensor-names-late.md)
- [A fallback or a daily limit that stood was called replaced](standing-change-said-replaced.md)
- [A starved agent blamed its devices](starved-agent-blames-device.md)
- [A job's dips hid a device that ignored its grants](swinging-overdraw.md)
- ["Enforced" and "replaced" were swapped](undone-change-enforced.md)
- [A cut that a raise had undone waited for its sensor for good](undone-cut-awaits-sensor.md)
- [The upgrade applied next month's limit at once](upgrade-applies-a-later-limit-at-once.md)
- [Five changes over watched nodes were called enforced](watched-hall-said-enforced.md)
- [A change waited for a sensor that was asked only once](one-call-for-a-doubt.md)
- [`confirm` called its cap enforced at once](confirm-says-cap-enforced.md)
- [Brief peaks hid a device that ignored its grants](brief-peaks-hide-overdraw.md)
- [A lowering over silent stuck devices was plainly enforced](enforced-while-stuck-nodes-pause.md)
- [An idle spell pardoned stuck devices](idle-spell-pardons-stuck-devices.md)
- [A job's maximum was enforced before its sensors agreed](job-max-enforced-before-sensors.md)
- [A job's range skipped its shared nodes](job-range-skips-shared-nodes.md)
- [A new maximum waited for later floors](later-floors-starve-node-set.md)
- [A later limit was called enforced over kept watts](later-limit-enforced-over-kept-watts.md)
- [A lowering was enforced by a node that had gone back to watching](lowering-enforced-by-a-watched-node.md)
- [A missed limit was said to be replaced](missed-limit-said-replaced.md)
- [Changes of nodes hid an overdraw](node-changes-hide-overdraw.md)
- [One lost sample demoted a sound node](one-lost-sample-demotes-a-node.md)
- [A start over a pinned range was called enforced](pinned-range-start-said-enforced.md)
- [An uncapped package passed for a broken sensor](uncapped-package-passes-for-a-broken-sensor.md)
- [A watched node's dip passed for an overdraw](watched-dip-passes-for-an-overdraw.md)
- [A phase on the processor pardoned stuck GPUs](cpu-phase-pardons-stuck-gpus.md)
- [A failed sensor hid a stuck part](failed-sensor-hides-a-stuck-part.md)
- [A failed sensor kept a node overdrawn](failed-sensor-keeps-a-node-overdrawn.md)
- [A restart ended a trial](restart-ends-a-trial.md)
- [Silence ended a trial](silence-ends-a-trial.md)
- [A cap was saved that left no room for a saved floor](cap-leaves-no-room-for-a-raise.md)
- [Trials had gaps](gaps-in-trials.md)
- [`node on` was enforced with a floor unreserved](node-on-skips-a-raised-floor.md)
- [A long dip hid stuck devices from a lowering](overdraw-in-a-long-dip.md)
- [A reboot into watching left the cap enforced for seconds](reboot-into-watching.md)
- [A trial that nothing can end strands watts](trial-strands-watts.md)
- [A sound node went on trial after a hang](woken-node-goes-on-trial.md)
- [The end of a hold freed the range of a device on trial](ended-hold-frees-a-trials-range.md)
- [`confirm` did not wait for the cap that the restore had named](confirm-skips-the-restores-cap.md)
- [A later limit was called replaced, or enforced, when it was not](later-limits-outcome-wrong.md)
- [A new manager or agent knew nothing of a trial](new-manager-forgets-a-trial.md)
- [A trial's own reserve left no room for its test](lower-max-keeps-a-trial-from-its-test.md)
- [A floor that waited hid a part of a device's range](waiting-floor-hides-a-trial.md)
- [An agent simulated beside its guard](agent-simulates-beside-its-guard.md)
- [Three sums left out devices that had been caught](sums-left-out-a-quarantine.md)
- [A cap was saved that did not fit floors that waited to rise](cap-skipped-floors-that-wait.md)
- [Time pardoned a stuck device](time-pardoned-a-stuck-device.md)
- [A machine that was caught with no lease was trusted after 5 s](caught-stray-was-not-quarantined.md)
- [The API said "enforced", and not for how many nodes on trust](outcome-hid-untested-nodes.md)
- [A restart passed for a reboot, and ended a quarantine](restart-beside-a-twin-ends-quarantine.md)
- [Restores got quarantines wrong](quarantines-and-restores.md)
- [Machines that nothing caps were said to ignore their grants](simulations-said-to-disobey.md)
- [A node passed its test while one of its GPUs was idle](idle-part-passes-a-test.md)
- [A quarantine's reserve was lent out while it changed hands](reserve-lent-while-it-changes-hands.md)
- [Quick swings took the feed over its cap](swings-pass-the-meter.md)
- [A node behind a BMC counted at its floor until its agent was heard](unheard-bmc.md)
- [Raises borrowed a quarantine's reserve](raises-borrow-a-quarantines-reserve.md)
- [A rack of BMCs could pass its meter](gaps-in-samples-pass-a-racks-meter.md)
- [An ended enclave's last seconds were booked on its namesake's circuits](reused-enclave-name-spoils-proof.md)
- [`limit show` called a limit met while silent nodes passed it by 26%](silent-nodes-meet-a-limit-early.md)
- [A maximum was enforced over a quarantine](maximum-enforced-over-a-quarantine.md)
- [A rolling restart of the managers held up "enforced"](rolling-restart-holds-up-enforced.md)
- [A stalling agent never ended its probation](stalling-agent-never-ends-probation.md)
- [A later limit lost its room for holds to changes that raise no floor](later-limit-loses-its-room-for-holds.md)
- [A load, or a hall's hold, took the room of a later limit that was called enforced](later-limit-loses-room-to-loads-and-halls.md)
- [A quarantine's reserve counted inside a lease that had been cut under it](reserve-counted-inside-a-cut-lease.md)
- [A hold that followed a limit's lowering held the machine down all day](hold-after-a-lowering-binds-all-day.md)

# Lessons: machines that are copied, added, booted or switched off

- **The breaker counts machines, and the ledger counted names.** Copied machines were patched again and again ([1](two-machines-one-id.md), [2](copy-on-same-host.md), [3](copy-of-machine-cut-from-roots.md)). Each patch told
  a copy from a move in one more case, and the next test found another. That ended when [one place decided](copies-answer-for-each-other.md), and seeds drew copies.
- **Silence never shows that a machine is off.** It may be booting, cut off, or sending datagrams that [the root throws away](off-while-unreadable.md).
- **An excuse in the checker hides more than its own case.** One for [copies of silent machines](copy-passes-for-a-move.md) also hid a second bug.
- **A repeated request must wait as the first did.** A second `node on` changed nothing, so it awaited nothing and [was enforced at once](node-on-twice.md).
- **A request that waits outside the log can be overtaken.** An abandoned `node off` landed [after a later `node on`](off-after-giving-up.md), and so did [its retry](boot-failure-undoes-on.md).
- **A late duplicate looks like a sign of life.** Proof that a process runs must echo something fresh ([entry](copy-on-same-host.md)).

## All entries

- [A node that was added lost its type, and so did all when keys were changed](added-node-ignores-type.md)
- [An added node lent its quarantine's reserve](added-node-lends-its-quarantines-reserve.md)
- [`device adopt` lost watched nodes' own limits](adopt-loses-watched-nodes-own-limits.md)
- [A slow device's watts were reused before it had settled](adopted-slow-device.md)
- [An agent that was upgraded again got a twin](agent-upgraded-again-gets-a-twin.md)
- [A limit of the processors, or of an enclosure, passed for the node's](another-limit-passes-for-the-nodes.md)
- [A BMC node that was added with no mode counted at its floor](bmc-added-with-no-mode-counts-at-floor.md)
- [An old `slurm off` freed the floor of a node that was booting again](boot-failure-undoes-on.md)
- [A BMC's cached reading passed for an overdraw](cached-reading-is-an-overdraw.md)
- [The checker did not look again after a boot](checker-misses-a-boot.md)
- [The clone of an upgraded agent shared its floor](clone-of-upgraded-agent-shares-floor.md)
- [A clone on port 0 shared its silent original's floor](clone-shares-silent-originals-floor.md)
- [A machine and its copy answered for each other](copies-answer-for-each-other.md)
- [After a restore, a copy took its silent original's floor](copy-in-a-recovery.md)
- [A machine that was cut from the roots and its copy counted as one](copy-of-machine-cut-from-roots.md)
- [A copied machine at its original's IP address counted as one machine](copy-on-same-host.md)
- [The copy of a silent machine passed for a move](copy-passes-for-a-move.md)
- [A phase on the processor pardoned GPUs behind a BMC](cpu-phase-pardons-gpus-on-a-bmc.md)
- [A machine whose guard was dead passed for off](dead-guard-passes-for-off.md)
- [A fallen stray stayed reserved](fallen-stray-stays-reserved.md)
- [A BMC node's first announcement freed its reserve](first-word-after-node-on-frees-the-reserve.md)
- [Floors stayed reserved for machines that were off](floors-of-nodes-that-are-off.md)
- [The checker overlooked a forgotten machine's floor beside a twin](forgotten-machine-beside-twin.md)
- [Limits at their highest passed for an earlier agent](found-limits-delay-the-first-lowering.md)
- [A BMC with no session to spare passed for a wrong password](full-bmc-passes-for-a-wrong-password.md)
- [Two kinds of uncapped GPU went unmentioned](gpus-that-nobody-missed.md)
- [The guard refused flags that it was meant to get](guard-refused-advised-flags.md)
- [A node stayed on record as hung after its release](hang-outlives-release.md)
- [A reboot on two networks never ended a hold](held-reboot-on-two-networks.md)
- [GPUs that a BMC hid while their node was off were never capped](hidden-gpus-pass-the-cap.md)
- [A high floor passed a stuck device](high-floor-passes-a-stuck-device.md)
- [No operator could end some holds](holds-that-no-operator-could-end.md)
- [A hung guard passed for a sound node](hung-guard-passes-for-a-sound-node.md)
- [No room was kept for a hung node's higher floor](hung-nodes-floor-is-not-reserved.md)
- [An idle node with a dead sensor ended its quarantine](idle-node-with-a-dead-sensor-ends-its-quarantine.md)
- [An interrupted timing left the node cut](interrupted-timing-leaves-the-node-cut.md)
- [A test held a job with dips down for good](job-with-dips-is-held-by-a-test-for-good.md)
- [A kept setting crossed into another enclave](kept-setting-crosses-enclaves.md)
- [Late announcements invented twins](late-announcements-invent-twins.md)
- [A late announcement of an old agent counted as a second machine](late-old-announcement-twin.md)
- [A write that showed late was sent twice, and held up every cut](late-write-is-sent-twice.md)
- [A BMC's long collections were cut short](long-collections-are-cut-short.md)
- [A lost announcement hid an agent that had no mode](lost-announcement-hides-an-untold-agent.md)
- [A lost GPU shifted a quarantine to another](lost-gpu-shifts-a-quarantine.md)
- [A lost part kept the others off the floor](lost-part-keeps-the-others-off-the-floor.md)
- [A lower `max` shrank the reserve of a node that nothing capped](lower-max-shrinks-an-unheard-bmcs-reserve.md)
- [A BMC's lower floor was freed though its draw ignored it](lowered-floor-frees-an-ignored-cut.md)
- [A lowered long-term limit stayed](lowered-long-term-limit-stays.md)
- [A range from `--part` went unchecked](named-ranges-went-unchecked.md)
- [A stuck node with a narrow range passed for a failed sensor](narrow-range-hides-a-stuck-node.md)
- [A certificate with a negative serial number made its BMC unusable](negative-serial-locks-out-a-bmc.md)
- [A new agent forgot what a stuck part held](new-agent-forgets-stuck-part.md)
- [A BMC that refused the password was spoken for from memory](new-board-passes-the-cap.md)
- [A new guard passed idle parts to an old agent](new-guard-passes-idle-parts-to-an-old-agent.md)
- [A new quarantine's test borrowed another's reserve](new-quarantine-borrows-a-reserve.md)
- [`node add` ignored a type that was written after the roots started](node-add-ignores-a-new-type.md)
- [The preview of `node add` hid that BMC nodes would floor a running job](node-add-of-bmcs-floors-a-running-job.md)
- [A stream of changes starved `node off`](node-changes-starve-node-off.md)
- [`node off` left a BMC's node quarantined](node-off-leaves-a-bmc-quarantined.md)
- [`node off` could be saved after its deadline](node-off-passes-its-deadline.md)
- [A seed's `node off` was refused for 10 s](node-off-refused-in-a-seed.md)
- [`node on` counts the floors of hung nodes twice](node-on-counts-hung-floors-twice.md)
- [`node on` of a BMC node never ended in a hall with a low base](node-on-never-ends-in-a-hall.md)
- [`node on` of many BMC nodes floored a running job for good](node-on-of-bmcs-floors-a-running-job.md)
- [A right `node on` was refused, or with no warning and no reason](node-on-refused.md)
- [A second `node on` was enforced with no floor reserved](node-on-twice.md)
- [`node on` waited for good for a floor that was put off](node-on-waits-for-a-put-off-floor.md)
- [An abandoned `node off` was saved after a later `node on`](off-after-giving-up.md)
- [A recovery's end cut short the wait of a `node off`](off-just-after-recovery.md)
- [Nodes that were off did not count as registered](off-nodes-shrink-limits.md)
- [`node off` freed the floors of agents that the roots could not read](off-while-unreadable.md)
- [An old guard held a tested job down](old-guard-holds-a-tested-job-down.md)
- [Old agents that keep their settings flooded the leader](old-kept-agent-floods-leader.md)
- [A kept session outlived a change of account](old-session-outlives-its-account.md)
- [A machine that drew more than its highest setting counted at that setting](overdraw-past-the-range.md)
- [Pods ran before their guard](pods-run-before-their-guard.md)
- [A brief cut floored a DaemonSet's nodes](blip-floors-daemonset-nodes.md)
- [A power cycle passed an undecided test](power-cycle-passes-an-undecided-test.md)
- [`device restore` waited in vain for a node that was off](powered-down-node-cannot-be-restored.md)
- [A proven limit was trusted after it may have been lost](proven-limit-outlives-its-proof.md)
- [A pulled blade could not be switched off](pulled-blade-cannot-be-off.md)
- [A quarantine was counted in another enclave's lease](quarantine-is-counted-in-anothers-lease.md)
- [Under a raised floor a sound node passed only partly](raised-floor-passes-only-partly.md)
- [A node with a hold never gets a lease after a reboot during a move](reboot-during-move.md)
- [A refitted machine's floor was covered by chance](refit-covered-by-chance.md)
- [A registered settle was not waited for](registered-settle-ignored.md)
- [Removing nodes that were off left an enclave of one](remove-off-leaves-tiny.md)
- [A removed `redfish` machine stayed overdrawn for good](removed-redfish-stays-overdrawn.md)
- [A node that was removed and then retired passed the cap](removed-then-retired-node-passes-cap.md)
- [Removing a node whose BMC had never answered freed its range](removing-an-unheard-bmc-frees-its-range.md)
- [A renumbered GPU was never capped](renumbered-gpu-is-never-capped.md)
- [A node with a hold that reboots at another address stayed at its floor](renumbered-held-node-stays-at-floor.md)
- [Repeats of a floor kept nodes from being booted](repeated-floor-blocks-boot.md)
- [A restart spent the second try of a password](restart-spends-the-second-login.md)
- [A restore after an old guard gave no notice](restore-after-old-guard-gives-no-notice.md)
- [After a restore, sound BMC nodes were called unservable](restore-calls-sound-bmcs-unservable.md)
- [`device restore` was refused if the agent had listened on a second address](restore-from-a-second-address-is-refused.md)
- [`restore` lifted limits for which there was no room](restore-lifts-limits-with-no-room.md)
- [A restore's notice shut out the agent](restore-notice-shuts-out-the-agent.md)
- [A retired node counted at its floor after `node off` and `node on`](retired-node-comes-back-at-its-floor.md)
- [A retired node passed an enforced cap](retired-node-passes-enforced-cap.md)
- [A retired node got back limits above its highest setting](retired-node-passes-its-highest-setting.md)
- [A rising load passed a stuck device](rising-load-passes-a-stuck-device.md)
- [A circuit's lowest limit counted one rack's floors twice](second-floors-after-a-quick-power-cycle.md)
- [A sound node of several parts was called overdrawn](sensors-a-round-apart.md)
- [Waiting calls sent a password that had been refused](shared-bmc-gets-too-many-wrong-passwords.md)
- [A 401 with no body, or a 403, kept a dead session in use](short-401-ends-all-logins.md)
- [An agent with no guard made its node count under its registered range](simulated-stand-in-counts-under-its-range.md)
- [Slow BMCs missed a limit's start](slow-bmcs-miss-a-limits-start.md)
- [A package with only a long window could not be counted](slow-package-cannot-be-counted.md)
- [A BMC with a `sample` of over 30 s passed for silent](slow-sample-passes-for-an-absence.md)
- [A slow read of the system hid a power-off](slow-system-hides-a-power-off.md)
- [A split borrowed a quarantine's reserve](split-borrows-a-quarantines-reserve.md)
- [Nothing told a stray to leave its kept setting](strays-keep-their-settings.md)
- [A takeover holds up `node on` for nodes that lost power (open)](takeover-holds-up-node-on.md)
- [A held node that kept rebooting at new addresses was stranded](third-reboot-strands-a-held-node.md)
- [One node that was off allowed enclaves of one node](tiny-enclaves.md)
- [Two machines with one ID counted as one, and one machine on two networks as two](two-machines-one-id.md)
- [An uncapped part stayed at its floor](uncapped-part-stays-at-its-floor.md)
- [An unheard BMC shifted the reported draw down](unheard-bmc-shifts-the-draw-down.md)
- [A watched node that was never heard counted at its floor once it was to enforce](unheard-watched-node-is-enforced-over.md)
- [A session that ended unused passed for a wrong password](unused-session-passes-for-a-wrong-password.md)
- [An upgrade forgot that a guard is in a pod](upgrade-forgets-that-a-guard-is-in-a-pod.md)
- [A new quarantine's test borrowed another's reserve](new-quarantine-borrows-a-reserve.md)
- [An old guard passed a node with an idle part](upgrade-leaves-the-old-guard.md)
- [A quarantine forgot a draw past the range](quarantine-forgets-a-draw-past-the-range.md)
- [A BMC node that was added again lent its quarantine's reserve](bmc-added-again-lends-its-reserve.md)
- [Changes of a roster hid a DaemonSet's silent node](roster-changes-hide-a-boot.md)
- [A test's steps passed a ramp, and a budget of writes](test-steps-pass-a-ramp.md)
- [A shared BMC got a third wrong password](basic-auth-sends-a-third-password.md)
- [A waiting floor starved a quarantine's test](waiting-floor-starves-a-quarantines-test.md)
- [Watching ended a quarantine](watching-ends-a-quarantine.md)
- [A watching second machine counted as a floor](watching-spare-counts-as-a-floor.md)
- [Writes that were answered with 202 floored all nodes](writes-answered-202-floor-all-nodes.md)
- [A BMC's refusal could put its password into the log](bmc-quotes-its-password.md)
- [A restarted agent quarantined a sound device that settles slowly](restart-quarantines-a-slow-settler.md)
- [A BMC node that was just under its test's setting stayed there](small-raise-strands-a-test.md)
- [A sensor's noise, or a load that swept twice, passed a stuck device](noise-passes-a-stuck-device.md)
- [A held error, or a slow drift, passed a stuck device](held-noise-passes-a-stuck-device.md)
- [A busy part that missed one step was taken for idle](busy-part-is-taken-for-idle.md)
- [A quarantine's reserve was confirmed by an offer that was never sent](reserve-confirmed-by-an-unsent-offer.md)
- [A BMC that was slow to refuse got a wrong password again and again (open)](slow-refusals-lock-an-account.md)
- [A failed sensor keeps a raise of a BMC node's floor pending (open)](failed-sensor-keeps-a-raise-pending.md)
- [Longer tests outlasted their manager's patience, and never ended](longer-tests-never-end.md)

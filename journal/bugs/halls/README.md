# Bugs in sites and their halls

## All entries

- [Beside a quarantine, a hall's floor rose before any node was cut for it](floor-rises-uncut-beside-a-quarantine.md)
- [A forced leaving was enforced while the hall held 145 kW over a base of 80](forced-leave-said-enforced.md)
- [Freed room went to a hall that could pay its load, before one that could not](freed-room-passes-an-unpaid-load.md)
- [A joining cluster dipped to its base, and its dry run said that no job would lose power](join-dips-to-base.md)
- [A site counted a restored hall's old loads until it was confirmed](restored-halls-loads-go-uncounted.md)
- [A site showed a draw above its enforced cap](site-draw-counted-twice.md)
- [Three ways for a site to wait for good](three-stalls.md)
- [A leaving hall kept its old base as its cap](leaving-hall-misses-lower-base.md)
- [A cluster that left while it was joining kept its own cap](leave-while-joining-keeps-cap.md)
- [A load let a hall that had left pass its base](load-lets-left-hall-pass-base.md)
- [`confirm` gave a hall that had left its old cap back](leave-before-cap-is-named.md)
- [A hall took another site's ticket for its own](join-to-another-site-keeps-old-base.md)
- [A hall that was built anew was never heard](rebuilt-hall-is-never-heard.md)
- [A rehearsed restore took the live hall's place](rehearsal-deposes-live-hall.md)
- [The ticket of a hall that had left admitted a second cluster](left-halls-ticket-admits-another.md)
- [A site's restore gave a hall to the first cluster that spoke](site-restore-passes-ticket-on.md)
- [A hall that a recovery had found could never lose its ticket](found-hall-keeps-ended-ticket.md)
- [A site missed floors that were found beside held watts](site-misses-floors-beside-held-watts.md)
- [A site lent a hall the watts that silent nodes held within its base](silent-nodes-borrow-twice.md)
- [A hall's overdraw refused a lowering at the site](overdraw-blocks-site-lowering.md)
- [A site's status counted an overdraw twice](site-counts-overdraw-twice.md)
- [A lower base was enforced while the hall ignored it](base-enforced-over-disobeying-hall.md)
- [A new hall's room was enforced before the sensors had shown it](hall-add-skips-sensors.md)
- [A joining was enforced with floors above the base](join-with-floors-over-base.md)
- [A lower base was enforced for a hall that had left](left-hall-base-said-enforced.md)
- [A site's restore undid a base that its backup had](restore-drops-saved-base.md)
- [A device that disobeyed while its hall left blocked the site for ever](left-hall-disobeys-for-ever.md)
- [A hall that died while joining kept the site over its cap](dead-joining-hall-keeps-site-over.md)
- [A hall wrote its site's dead addresses over a new ticket's](new-ticket-loses-its-addresses.md)
- [A hall that could not hear the site kept its caps from being enforced](deaf-hall-blocks-enforced.md)
- [A hall without its site gave a new manager no roster](lone-hall-starves-new-manager.md)
- [A cluster that was turned away rewrote the site's past](second-cluster-rewrites-site-past.md)
- [A base that nobody had used inflated the site's past](unjoined-hall-inflates-site-past.md)
- [A site had no warning when a hall's nodes fell](site-silent-on-dead-hall.md)
- [One dead hall kept every hall's nodes from booting](dead-hall-blocks-others-resume.md)
- [A deposed copy of a hall could write the site's past](deposed-hall-writes-site-past.md)
- [A hall with new keys was a stranger under its first ticket](first-ticket-after-new-keys.md)
- [A forced leaving before any base lowered no cap](forced-leave-before-any-base.md)
- [A hall's leader that was cut from the site led for good](hall-leader-cut-from-site-stays.md)
- [A hall with no running job refused every list](idle-hall-never-ends-job.md)
- [A hall that left jumped to the end of its cap's ramp](leaving-skips-the-caps-ramp.md)
- [A raise of the base of a hall that had left could not be undone](left-hall-raise-cannot-be-undone.md)
- [A node that was watched while its hall left stayed so at the site](left-hall-stays-watched.md)
- [A site held elections for a cut that no root could mend](one-way-cut-blames-site-roots.md)
- [A site that was paused followed a rehearsal](paused-site-takes-rehearsal.md)
- [A hall without its site could not free the watts of dead nodes](removed-hall-stalls-node-off.md)
- [A silent hall's nodes vanished at a site's election](silent-halls-nodes-vanish.md)
- [A site's preview ignored the halls' circuits](site-preview-ignores-circuits.md)
- [A site took its sensors' error for a broken limit](site-proof-blames-sensor-bias.md)
- [A hall's wrong clocks gave the site a false peak](skewed-hall-spoils-site-past.md)
- [A change of base halved a job's power](base-change-dips-high-job.md)
- [A minimum that the site left unmet gave no warning](hall-hides-unmet-minimum.md)
- [A hall parted before its sensors had shown the cut](hall-parts-before-its-sensors.md)
- [A hall's previews took its loan as fixed](hall-preview-denies-priority.md)
- [A stall in one hall made another's preview deny a gain](stalled-hall-spoils-others-preview.md)
- [One node with a hold kept its dead hall's whole loan](one-held-node-pins-whole-loan.md)
- [A hall that died just after a new hold kept its whole loan](hold-told-before-its-watts.md)
- [A hall that was removed while it left waited for ever](removed-hall-never-ends-leaving.md)
- [A repeated `site join` or `site leave` replaced the first](repeated-join-said-replaced.md)
- [A site read its state while that was lent out](site-reads-lent-out-state.md)
- [A hall followed a rehearsal of its site's restore](site-rehearsal-takes-a-hall.md)
- [A hall that had left put an overdraw on its site's record for good](parted-hall-disobeys-for-ever.md)
- [A hall's returning roots cut the nodes that had kept their settings](returning-hall-cuts-keeping-nodes.md)
- [A restored site held needless elections](site-restore-blames-its-roots.md)
- [A restored hall made a sound site change its leader](hall-restore-blames-site-roots.md)
- [A site kept the guessed floors of a hall that had left](left-hall-keeps-guessed-floors.md)
- [A watched node counted as capped before its sensor had spoken](parted-hall-skips-its-sensors.md)
- [A hall's leader cut `keep` nodes when it woke](paused-hall-floors-keeping-nodes.md)
- [A rehearsal took the place of a live hall that had left](rehearsal-deposes-a-left-hall.md)
- [A restore made a hall that had left stay watched at its site](restored-hall-stays-watched.md)
- [Switching watched nodes off ended a left hall's watching](switched-off-nodes-end-watching.md)
- [A restored site waited for ever for a restored hall that had left](two-restores-stop-all-loans.md)
- [A hall's unused base reaches nobody](unused-base-breaks-reuse.md)
- [A hall with IPv4 roots could not join a site with IPv6 ones](hall-misses-ipv6-site.md)
- [A hall with new keys blamed its site's roots](new-keys-blame-site-roots.md)
- [A confirmed rehearsal took the place of a silent hall](rehearsal-takes-a-silent-hall.md)
- [The restore of a hall that had left raised a false alarm](restored-left-hall-is-a-stranger.md)
- [A restored site lent nothing if a hall had left](restored-site-waits-for-a-left-hall.md)
- [A site knew nothing of a hall's trials](site-lowering-takes-a-trials-reserve.md)
- [A hall's `job check` ignored its site's coming limits](job-check-misses-site-limit.md)
- [A hall's page hid its site, and a site's preview its halls](pages-hide-the-other-level.md)
- [A restored site counted part of a stuck loan twice](stuck-loan-counted-twice.md)
- [The simulator held a cut-off `keep` hall to a lowering that it could not hear of](checker-forgets-a-kept-loan.md)
- [A site's meter counted its halls' loads again](hall-loads-behind-a-meter.md)
- [A site said that no job fits](site-finds-no-jobs.md)
- [A hall's load that did not fit above the bases passed the site's cap](hall-load-passes-the-site-cap.md)
- [A hall that had to wait deposed one leader of its site after another](waiting-hall-deposes-site-leaders.md)
- [A hall's previews did not know that its loads count at the site](hall-load-unseen-by-previews.md)
- [A hall's checks and previews did not know of its minimum](hall-minimum-unseen-by-job-check.md)
- [Five checks of room each forgot a term](checks-of-room-forget-a-term.md)
- [Floors, `node on` and a joining took the room of a hall's load](floors-take-the-room-of-a-halls-load.md)
- [A hall's minimum gave way to a job's, and was scaled without its base](hall-minimums-are-not-kept.md)
- [A hall's load was called enforced with no room for it](halls-load-enforced-with-no-room.md)
- [A cut, an election or a lower base lent the room of a hall's load twice](halls-load-is-lent-twice.md)
- [A leaving hall's load was lent out before its nodes had made room](leaving-halls-load-is-lent-too-soon.md)
- [A lower base on a site in deficit left a loan for good](lower-base-leaves-a-loan-for-good.md)
- [A restored site freed a base that silent nodes kept](restored-site-frees-a-kept-base.md)
- [Two halls' loads on a full site were never enforced](two-halls-loads-are-never-enforced.md)
- [Seven flaws of the first credits](flaws-of-the-first-credits.md)
- [A hall borrowed from a site that was rolled back past a change of its roots](hall-follows-a-rolled-back-site.md)
- [A hall's `why` and previews missed what its site does](halls-answers-miss-the-site.md)
- [A site with many metered halls had no time left to lead](many-metered-halls.md)
- [A site could prove a limit with a second that its hall could not bound](site-proves-an-unbounded-second.md)
- [A site said that its cap was not in force, though a hall had made room for its own load](site-over-though-its-hall-has-paid.md)
- [A late summary undid a hall's leaving](late-summary-undoes-a-leaving.md)
- [A hall of 0.5.0 was served, though its loads were not counted](old-hall-is-served.md)
- [A site's cap did not name the hall that it waited for](site-waits-for-the-wrong-hall.md)
- [A site that had yet to switch formats told a hall of room before the sensors showed it](unswitched-site-tells-of-room-early.md)
- [A hall's new leader took floors above its base for a loan](found-floors-pass-for-a-kept-loan.md)

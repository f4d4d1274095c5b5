# Lessons: leases, floors and limits

- **Do not wait for an instant at which everything fits.** On a busy machine with slow devices it [never comes](floors-under-falling-ceilings.md). Each request should wait only for its own cuts and earlier ones.
- **Hearing a node does not show that the node hears you.** Nor does a short ping show that a long grant arrives ([entry](half-failed-managers.md)).
- **Pages that must all arrive together multiply loss.** At 30% loss, an offer of a dozen pages kept 512 nodes at their floors for 39 to 81% of the time ([entry](paged-offers-lose-leases.md)).
- **Count the round trips in a recovery against the lease.** Replacing a deaf manager took [ten trips to the roots](survey-waits-out-the-distance.md), which set the limit on their distance.
- **A check that was shortened to pass hid a real bug** ([entry](leases-lost-needlessly.md)).
- **A fix that frees watts can break the cap.** [One did](watts-kept-for-no-floor.md), by dropping a reserve that looked idle. Have such fixes tried by someone else.

## All entries

- [A lowering beside a stream of new circuits floored every node](added-circuits-floor-keeping-nodes.md)
- [A stream of new circuits held back cuts and renewals](added-circuits-withhold-offers.md)
- [Clocks at the start of 1970 crashed each leader](clocks-reset-crash-roots.md)
- [A grant that crossed a renewal put off the next](crossed-grant-delays-renewal.md)
- [A cut raised a fallen node past the cap](cut-raises-fallen-node.md)
- [Enclaves of dead nodes used up the takeovers](dark-enclaves-use-up-the-takeovers.md)
- [A BMC node that heard no cut made a lowering late](deaf-bmc-delays-a-lowering.md)
- [An election during a lowering cut some nodes too far](election-in-a-lowering-cuts-keeping-nodes.md)
- [A change of range, or a reboot, took a node under its floor](floor-lost.md)
- [Floors rose into the room of a limit that was saved for later](floors-rise-past-a-later-limit.md)
- [No floor was reserved while the ceiling kept falling](floors-under-falling-ceilings.md)
- [A half-failed manager kept its nodes at their floors, and looked well](half-failed-managers.md)
- [A late agent floored its neighbours](late-agent-floors-its-neighbours.md)
- [Late reports kept a reprieve's watts held](late-reports-prolong-reprieve.md)
- [A leader that lost long datagrams blamed the managers](leader-small-mtu.md)
- [Leases were lost in failures that are promised to cost none](leases-lost-needlessly.md)
- [Levelled floors broke a later limit, and cost a site watts](levelled-floors-break-a-later-limit.md)
- [An agent on IPv6 called the roots' IPv4 addresses](listen-ipv6-dual-name.md)
- [`keep` was enforced on agents that cannot keep](old-agent-said-to-keep.md)
- [An older reading replaced a newer one](old-reading-lands-last.md)
- [An outdated reading set a load's TTL and fallback](old-reading-sets-terms.md)
- [Restarts forgot a wrong clock, and a limit took its length from one](outvoted-forgotten.md)
- [Loss cost an enclave with many circuits all its leases](paged-offers-lose-leases.md)
- [After weeks under a ramp, the roots dropped a manager's summaries](ramp-counter-outgrows-wire.md)
- [One replayed heartbeat could keep an enclave unserved for good](replayed-heartbeat.md)
- [A manager that was restarted left its nodes to one that could not reach them](restart-hands-nodes-to-a-cut-off-manager.md)
- [A roster floored a late manager's enclave](roster-floors-a-late-enclave.md)
- [Under loss, job notices kept a roster from arriving](roster-never-adds-up.md)
- [A short queue lost the same pages of every roster](roster-tail-always-lost.md)
- [A short TTL got its fallback late](short-ttl-fallback-late.md)
- [A silent IPv4 address hid roots that answered on IPv6](silent-address-hides-roots.md)
- [Every cut of a `redfish` device counted as stuck](slow-cuts-count-as-stuck.md)
- [A starved manager with three loops kept its nodes](starved-manager-with-loops-keeps-its-work.md)
- [A manager that was cut from its nodes kept them while all managers were short of CPU](strained-manager-cut-from-its-nodes-stays.md)
- [Under distant roots, a survey outlasted the leases that it was to save](survey-waits-out-the-distance.md)
- [A takeover floored nodes that keep their settings](takeover-floors-keeping-nodes.md)
- [A takeover on slow storage dropped its nodes (open for a manager that dies)](takeover-on-slow-storage.md)
- [An agent dropped every cut to a `redfish` device](untimed-device-drops-cuts.md)
- [Watts were kept for floors that could not be reserved](watts-kept-for-no-floor.md)
- [A node that woke made offers swing, and its neighbour then held watts for good](woken-node-shakes-offers.md)
- [The roots' return cut keeping nodes beside a shared circuit](woken-roots-floor-keeping-nodes.md)
- [A word to fall renewed a lease](word-to-fall-renews-a-lease.md)
- [A hundred later limits stalled the roots of a large cluster](later-limits-stall-the-roots.md)

# An idle spell pardoned stuck devices

**Found by** an independent test of the real programs, by a model.

**How it showed.** Sixteen stuck `bmc` devices were pardoned while their job idled for 14 s. When it went on, 160 kW was drawn under an enforced 130 kW.

**Cause.** Any reading within the setting counted as obedience. At its floor, a node with no throttle flag reads the same whether it is idle or held back.

**Fix.** After its probation a device is on trial. It gets an eighth of its range, and its manager keeps the rest from other nodes. The trial ends once readings show the node held at that setting, or the flag shows it held at any. It also ends after 5 minutes, so that a node which nothing can test strands no watts for good. At first it ended with a restart of its agent too; see `restart-ends-a-trial`. A longer probation was rejected, since no lowering is enforced during one.

**Cost.** A mended device with no flag gets its share a few readings later, and an idle one strands its range for up to 5 minutes. Four seeds failed `reuse` for that. In seeds 17 and 99 a device is mended while its job idles, which gives exactly the readings of this bug, so no program can pass both checks. The simulator now counts such a node at its highest setting, but only if its device was really faulty, and its job wants too little to test it. A circuit with no room for the trial strands the range in the same way. The simulator does not allow for that, and 3 of 400 further seeds with broken parts fail `reuse` only with this fix: 480000001130, 480000001161 and 480000001370. Each has a circuit with no headroom. They pass now that a limit which only reads back too high brings no trial.

**Tests.** `TestTheCapHoldsWhenAStuckDevicesJobGoesOnAfterAnIdleSpell`, `TestADeviceIsOnTrialUntilItHoldsItsNodeBack`; script `idle-spell-pardons-stuck-devices`.

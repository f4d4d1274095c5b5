# A BMC node that was added with no mode counted at its floor

**Found by** an independent test of Redfish, by a model.

**Seen.** 10.9 kW was drawn under an "enforced" 9 kW.

**Cause.** Only `mode: enforce` made an unheard node count at its highest setting.

**Fix.** In a cluster that has had a real node, any unheard node with no timer does.

**Tests.** `TestNoRequestFreesTheRangeOfAMachineThatMayHaveNoLimit`, and the script `bmc-added-with-no-mode-counts-at-floor`.

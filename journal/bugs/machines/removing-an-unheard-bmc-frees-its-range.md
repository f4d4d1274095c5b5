# Removing a node whose BMC had never answered freed its range

**Found by** an independent test of Redfish, by a model.

**Seen.** 10.9 kW was drawn for good under an "enforced" 9 kW.

**Cause.** Nodes and strays were counted by different rules.

**Fix.** Both carry [one stored fact](../../unlimited-machines.md), and one function counts it.

**Tests.** `TestNoRequestFreesTheRangeOfAMachineThatMayHaveNoLimit`, and the script `removing-an-unheard-bmc-frees-its-range`.

# A retired node counted at its floor after `node off` and `node on`

**Found by** an independent test of real nodes, by a model.

**Seen.** Limits of 6.4 kW stood for good under an "enforced" 4.4 kW.

**Cause.** A node's reported hardware was the only record that nothing capped it, and a power-off dropped that.

**Fix.** "May have no limit" is [one stored fact](../../unlimited-machines.md). It is kept by name while the machine is off.

**Cost.** Such a node can be switched on only if there is room for all that it can draw.

**Tests.** `TestNoRequestFreesTheRangeOfAMachineThatMayHaveNoLimit`, and the script `retired-node-comes-back-at-its-floor`.

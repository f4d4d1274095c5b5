# An agent with no guard made its node count under its registered range

**Found by** an independent test of real nodes, by a model.

**Seen.** A node of 4 to 8 kW counted at the 3.1 kW of the device that its agent simulated.

**Cause.** The made-up hardware took the place of the registered range.

**Fix.** A machine that may have no limit counts at the higher of the two.

**Tests.** `TestNoRequestFreesTheRangeOfAMachineThatMayHaveNoLimit`, and the script `simulated-stand-in-counts-under-its-range`.

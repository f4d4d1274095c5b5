# A retired node got back limits above its highest setting

**Found by** an independent test of real nodes, by a model.

**Seen.** GPUs with a range up to 300 W were given back 560 W, and 4.74 kW was drawn under 3.7 kW.

**Cause.** The cluster made room for the guard's range, and was never told what the parts can draw under other limits.

**Fix.** A guard reports that as `Boost`, and the node counts with it. Such a node cannot retire until every root is upgraded.

**Cost.** Retiring needs more room wherever parts can boost, as with RAPL.

**Tests.** `TestNoRequestFreesTheRangeOfAMachineThatMayHaveNoLimit`, and the script `retired-node-passes-its-highest-setting`.

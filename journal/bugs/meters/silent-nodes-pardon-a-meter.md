# Silent nodes pardoned a broken meter

**Found by** an independent test of meters, by a model.

**How it showed.** A meter that read 86% of the truth had been caught. After a restore, or 20 s with no manager, it was believed again, and the feed had 207 kW of 200 kW.

**Cause.** Nodes that were not measured counted as drawing nothing, so the meter seemed to have gained on them.

**Fix.** For a repair, such nodes count at the most that they can have drawn.

**Cost.** Beside nodes that stay silent, a repair must be larger by that much to show.

**Tests.** `TestACaughtMeterGainsNothingOnNodesThatFallSilent`; script `unmeasured-nodes-pardon-a-broken-meter`.

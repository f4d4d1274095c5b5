# Two gaps in the fix that keeps rises and baselines

Found by an independent test of changes to ramps, by a model.

**How it showed.** Under a lowered cap, an ended limit kept its name until its rise reached the old cap, so `limit add` was refused. After a raise of the cap, a deeper `--less` raised the limit from 120 to 142.5 kW (`deeper-cut-follows-a-raised-cap`).

**Cause.** The first came with keeping a rise through a low cap. The second was left, as a share of the cap took the cap anew.

**Fix.** A new limit may take the name of one that has risen past the present cap, and takes over its rise if it has a ramp. A kept share of the cap follows the cap only down.

**Test.** `TestARiseAboveTheCapKeepsNoName` and `TestADeeperCutFollowsTheCapOnlyDown`.

**Cost.** Taking a share of a raised cap needs `--of cap`.

**What this fix broke.** A new limit with a slow ramp took over the rise at that rate, and held the machine down for an hour (`reused-name-holds-the-old-limit`, from an independent test of the fix, by a model). Such a limit now ends the old rise.

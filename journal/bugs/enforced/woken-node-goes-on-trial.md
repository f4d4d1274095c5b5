# A sound node went on trial after a hang

Found by a review of the checkers, by a model, in 3,000 of the simulator's seeds with holds. It was not shown on real processes.

**How it showed.** A `bmc` node hung just as a raise landed. When it woke, it was named as disobeying. Its range stayed reserved, and a lowering was not enforced (seed 400000002424).

**Cause.** The agent allowed for the setting that had outlasted its deadline only until the next write landed. That can be long before it has settled.

**Fix.** It allows for that setting for one `settle`, whatever is written meanwhile.

**Test.** `TestASettingThatOutlastedAHangMaySettleUnderALaterWrite`.

**Cost.** None.

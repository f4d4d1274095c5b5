# Half way through an upgrade, a job in lockstep fell to its floors

**Found by** an independent test of [the fix for raised floors](lockstep-ignores-raised-floors.md), by a model.

**How it showed.** A rack under a manager of 0.4.0 held a `--lockstep` job at 2.4 kW a node. Under an upgraded manager, its other nodes had 1838 W, on floors of 1.8 kW (`upgrade-floors-lockstep-job`).

**Cause.** That fix counted a pace from the lowest setting, where 0.4.0 counts it from the floor, and nothing on the wire said which. The new manager took the raised floor off a pace that never held it.

**Fix.** A pace carries a mark that says how it was counted. One without the mark is read as 0.4.0 reads it. A root of 0.4.0 drops the mark, and the job then gets more than its pace, never less.

**Test:** `TestAPaceOfAnOlderManagerCountsFromTheFloor`.

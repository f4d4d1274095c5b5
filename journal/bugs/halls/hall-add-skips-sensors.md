# A new hall's room was enforced before the sensors had shown it

**Found by** an independent test of halls, by a model (`hall-add-skips-sensors`). `hall add` was enforced after 144 ms, although the other hall's devices ignored their cuts.

**Cause.** It was not among the changes that wait for sensors.

**Fix.** It [now is](base-enforced-over-disobeying-hall.md), and so is a higher base. Both also wait while overdraws take their room.

**Test.** `TestSiteCallsNoBaseEnforcedThatADeviceIgnores`.

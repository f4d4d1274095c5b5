# An election dropped the watts of a floor that had just been lowered

**Found by** ramp seed 2000000012825.

**How it showed.** Four floors were lowered, and the leader was paused 10 ms later. The machine then drew 1.2 kW less, and got that back only at the ramp's rate.

**Cause.** The allowance grows when a floor uncovers watts, which are in transit until the headroom has grown too. The sum of transits was brought up to date only by the next rebalance, and an entry came first. So the next leader cut the logged allowance back to the headroom.

**Fix.** The sum grows in the same step.

**Test.** `TestRampSeeds` plays that seed.

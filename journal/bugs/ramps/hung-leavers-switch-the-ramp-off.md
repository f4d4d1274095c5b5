# Hung nodes that could not leave switched the ramp off

**Found by** an independent test of the core, by a model.

**How it showed.** 64 nodes that keep their settings hung, and were removed. For as long as that waited, any fall of up to 120 kW came back in one jump (`hung-leavers-switch-the-ramp-off`).

**Cause.** A leaving node's want was in transit until its lease ran out, which a kept one never does. The same watts counted as stuck too.

**Fix.** A node that has been unserved for a lease's term has nothing in transit. [Nor do such watts count above the cap](transits-hide-a-fall.md).

**Tests.** `TestRampSeeds`, by the story `hangLeavers`.

**Cost.** None known.

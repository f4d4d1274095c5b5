# A renumbered GPU was never capped

**Found by** an independent test of the real programs, by a model.

**How it showed.** A GPU's driver was bound again, and it came back as another `hwmonN` at its factory limit. The node stayed 110 W over a cap of 1.3 kW.

**Cause.** The driver kept the directory that it had found at the start.

**Fix.** Once that directory is gone, it takes the one in the same place under the same hardware. It never follows a number to other hardware.

**Tests.** `TestHardwareThatGetsAnotherNumberIsFollowed`; script `renumbered-gpu-is-never-capped`.

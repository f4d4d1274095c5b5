# Under a ramp, a power cut of the roots floored nodes that keep their settings

**Found by** an independent test of recovery, by a model (`power-cut-under-a-ramp-floors-kept-nodes`). It was never released.

**How it showed.** The roots came back a few seconds before the manager. It then cut the nodes from 190 to 77 kW, and they needed over 5 minutes to climb back.

**Cause.** Rebooted roots share out nothing until a cache is heard, and the allowance followed that headroom down. The nodes had drawn their watts all along.

**Fix.** What nodes keep in an enclave that no cut can reach stays on the ramp. The shares are still held to the headroom.

**Test.** `TestWhatNodesKeepStaysOnTheRampWhileRebootedRootsAwaitACache`.

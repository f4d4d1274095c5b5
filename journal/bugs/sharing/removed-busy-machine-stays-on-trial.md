# A removed machine stays on trial while it is busy

**Found by** an independent test of trials, by a model.

**How it shows.** Sixteen mended machines are removed during their trials, and their job goes on. 30 kW stay set aside for up to 5 minutes. `status` left those watts out, and now names them.

**Cause.** A removed machine stays at its floor, which is its lowest setting. With no throttle flag, it reads the same there as a stuck device whose job idles.

**Why no reading can end it.** `removal-ends-a-trial` gives just those readings, and passes the cap if the range is freed. Only a setting above the floor tells the two apart. [An attempt](../enforced/trial-strands-watts.md) to count readings at the floor passed this script and failed that one.

| Considered, and not built | Why not |
|---|---|
| The roots let the machine rise for a test | That would be headroom with no enclave and no lease, and a removal promises the floor |
| The removal waits for the trial | On an idle machine it would take 5 minutes, and so would the end of a stolen key |

**Later.** The reserve has no end in time any more, and `node clear` frees it. That is a stated assumption, with [the two histories](../../quarantine.md#a-caught-device-that-nothing-loads).

**Test.** Script `removed-busy-machine-stays-on-trial`, which is expected to fail.

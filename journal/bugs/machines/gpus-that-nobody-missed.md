# Two kinds of uncapped GPU went unmentioned

**Found by** an independent review, by a model.

**How it showed.** `device check` said nothing of an Intel accelerator, or of an AMD one with no driver. And a display GPU made up the count for an NVIDIA compute GPU that could not be reached.

**Cause.** Only NVIDIA's devices were looked for on the bus, and those by number.

**Fix.** Display GPUs are left out of that count. Any other accelerator that no driver has found is listed as not used, with the advice that `--rest` must cover it. That stops no guard, since `--rest` may do so already. Both were tried on trees of files only.

**Tests.** `TestADisplayGPUHidesNoMissingComputeGPU`, `TestAnAcceleratorThatNoDriverServesIsNamed`.

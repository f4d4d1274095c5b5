# A range from `--part` went unchecked

**Found by** an independent test of the real programs, by a model.

**How it showed.** The check named no obstacle for 20W-900W on a GPU that takes 100W-560W, or for a range on a package that only counts energy. A guard that started before `amd_hsmp` saved that package's empty limits as the originals, so `restore` later failed and left 200 W of 360 W.

**Cause.** A named range replaced the hardware's without a look at what the hardware takes.

**Fix.** Each driver says which limits it takes, or that it has none. Any other range makes the node unfit: the check lists it, and an enforcing guard stops before it saves anything.

**Tests.** `TestACheckNamesARangeThatTheHardwareCannotTake`, `TestAPackageWhoseDriverLoadsLateIsRestored`; scripts `check-passes-a-part-with-no-limit`, `check-passes-a-range-beyond-the-hardware` and `late-driver-loses-the-original-limit`.

# A BMC node that was just under its test's setting stayed there

**Found by** an independent test of recent fixes, by a model.

**How it showed.** A ramp or a low cap left nodes under test at 1.4 kW, where the test needs 1.437 kW. They were never tested, and their jobs stayed there.

**Cause.** So small a raise is not worth a write, and no lower setting is a test.

**Fix.** A raise to a test's setting needs only a write in hand.

**Still open under a ramp.** The ramp took a test's own step for a fall of the job, and its cut began the test anew. A node now keeps its setting through a step; only the script shows that. With it, two of four mock BMCs passed in 5 minutes, where none had. The others were trimmed every 20 s once their neighbours rose, which is not traced.

**Cost.** One write.

**Tests.** `TestADeviceWithABudgetGetsTheLastWattsOfItsTest`; script `dip-of-the-cap-strands-a-bmcs-test`. `test-under-a-ramp-holds-bmcs-down` is expected to fail.

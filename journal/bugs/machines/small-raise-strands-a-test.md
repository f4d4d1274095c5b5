# A BMC node that was just under its test's setting stayed there

**Found by** an independent test of recent fixes, by a model.

**How it showed.** A ramp or a low cap left nodes under test at 1.4 kW, where the test needs 1.437 kW. They were never tested, and their jobs stayed there.

**Cause.** So small a raise is not worth a write, and no lower setting is a test.

**Fix.** A raise to a test's setting needs only a write in hand.

**Cost.** One write.

**Tests.** `TestADeviceWithABudgetGetsTheLastWattsOfItsTest`; scripts `dip-of-the-cap-strands-a-bmcs-test` and `test-under-a-ramp-holds-bmcs-down`.

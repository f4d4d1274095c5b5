# A test's steps passed a ramp, and a budget of writes

**Found by** a reading of the code, by a model.

**How it showed.** In the simulator, all nodes under test went to their floors and came back together, by an eighth of their ranges. A device with one write a minute got several, while its load left the test undecided.

**Cause.** The agent makes those steps within its grant, where neither the ramp nor the budget saw them.

**Fix.** A grant can tell the test to rest. The manager counts each step against the budget, and lets none begin without a write in hand. Under a ramp, one node in 16 may step at a time, so under 1% of their ranges comes back at once. Sending the step up through the ramp was no option: a slow rise is no step, and proves nothing.

**Cost.** Under a ramp a test can take 16 s longer on `inband`, and some minutes behind a BMC. A quarantine's test does not wait for a turn.

**Tests.** `TestUnderARampNeighboursTakeTheirTestsStepsInTurn` and `TestATestsStepsKeepToTheBudgetOfWrites`.

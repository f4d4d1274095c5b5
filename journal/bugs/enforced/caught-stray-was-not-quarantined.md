# A machine that was caught with no lease was trusted after 5 s

**Found by** reading the code, and then by seed 84.

**How it showed.** A removed machine, or a second one under a name, ignored its floor. Its range was set aside only until its job had idled for 5 s.

**Cause.** Only managers reported trials, and no manager serves such a machine. It kept a trial that it had brought along, and could begin none.

**Fix.** The leader begins a quarantine on an announcement too. The simulator's check that such a machine leaves the record had relied on the gap. Its operator now clears the mended device, within the same time.

**Test.** `TestAMachineThatIsCaughtAfterItsRemovalIsQuarantinedToo`.

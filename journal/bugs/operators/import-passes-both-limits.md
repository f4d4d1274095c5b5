# An import passed both a circuit's old and its new limit

**Found by** a reading of the project's journal, by a model. The manual had a caveat for it.

**How it showed.** A circuit of 50 kW that spanned two enclaves got 16 more nodes and a limit of 100 kW, which they fitted. For a second or two
it then drew more than 100 kW (`faults/operators/import-passes-both-limits.sh`). `circuit add` could do the same.

**Cause.** Nobody knows at first what a new circuit's parts hold, so its headroom is divided by their ranges. A part that held less than that guess was
raised at once, while the other had yet to cut. The root's ledger only lowers while it is over its limit, but these offers were its first, and so no raise.

**Fix.** Each part's offer says whether the circuit's ledger is over its limit, and the manager raises no node in such a part. The flag follows from the
ledger alone, so a new leader or a successor needs no memory of which circuits are new.

Two other ways were weighed and not tried. First offers of 0 would floor the nodes. Withholding a part's offer until it has been reported would leave a successor without that part's reserve.

**Test.** `TestACircuitThatGetsOtherNodesStaysUnderALimitThatItFits`, in the simulator.

**Cost.** While a circuit is new or being lowered, watts do not move between its nodes. That lasts until its cuts have settled, or a silent enclave's lease has run out. A manager of the last release ignores the flag.

# On `redfish`, a job whose nodes differ stranded watts (open in part)

**Found by** an independent test of the [steps for BMCs](../../steps-for-writes.md), by a model.

**How it showed.** A steady job whose nodes' demands differed by 20% left the machine owed over 4% of its cap until the run ended. 0.6.0 kept `reuse`.

**Cause.** Its heaviest nodes stayed pinned, so the whole job counted as hungry for good, and its lightest nodes got the guess too. Tilts were bounded at 8%, and were not learnt under uneven settings.

**Fix.** If most nodes are pinned while others stay well under that bound, none waits for another. Each reading then sets its own node's tilt, and only pinned nodes get a guess.
Wider or quicker tilts alone did not mend it.

**Test.** `TestASmallJobOnBudgetsGetsALargeRaiseInTime/uneven-job-strands-watts`.

**What is left.** The script `redfish-uneven-job-strands-watts` still failed its one run on real processes, with 4.07% owed for 12 s. In the simulator 2 runs of 8 fail so, and none with 0.6.0.
With even nodes, 5 of 5 fail for 16 s. The forerunner's end counts as turnover, so the job gets no stages, and its one guess is 17% of the range too high.
Leaving large jobs out of the turnover mended both in one run each. But on 149 generated files it lost 8.85% of the work against 8.43, and broke `reuse` in 16 against 15.

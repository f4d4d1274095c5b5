# A date for one node wiped what was measured on the others

**Found by** an independent test of the connectors, by a model.

**How it showed.** A scheduler said that a job had left one of its four nodes a minute before. The other three agents had restarted since, so their minute became a gap.

**Cause.** The book keeps one sum for all of a run's nodes. A change dropped it, and asked every node again.

**Fix.** The run keeps the old sum until it has a new one. If that falls short, the leader asks only the nodes that have changed, and subtracts their answer. Where they have forgotten too, it subtracts the most that they can have drawn, and leaves a gap for the doubt. The same holds for an earlier end, a late guest and a late share.

**Tests.** `TestADateLeavesWhatWasMeasuredOnOtherNodes`, `TestAnEarlierEndLeavesWhatASteadyJobDrewBeforeIt` and `TestAJobThatGainsNodesKeepsWhatItsFirstOnesHaveForgotten`; on real processes `crash-looper-wipes-measured-energy`.

**Cost.** A salvaged sum has no peak of its own, and its throttled time is divided in proportion.

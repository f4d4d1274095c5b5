# A file's copy was billed past its run's end

**Found by** billing seeds 971002406 and 971003490. One job paid for 0.45 s after its end. The other was billed 2.2% too little, with no gap.

**Cause.** A copy may reach 1.5 s past a dated end. It was cut to the run's node time at its mean draw, and not at all if a guest had left it a gap.

**Fix.** It is cut [as a kept record is](kept-record-cut-at-its-mean.md). If the run has shared its nodes, all the time past its end is taken off.

**Cost.** Up to 3 s more of a gap, where the agents have forgotten that time.

**Test.** `TestACopyThatOutlastsItsRunIsChargedOnlyForWhatIsSure`.

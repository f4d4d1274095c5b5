# Dates wiped the energy of kept records

**Found by** an independent test of the fixes to bills, by a model. After a restore, an end that was dated 3 s earlier made a whole record of 184 Wh a gap. A dated suspension left another job 100 kJ of 500. 0.4.0 kept both.

**Cause.** [An earlier fix](kept-records-ignore-more-dates.md) let dates reach kept records. It dropped the record's sum and asked the agents, which may have forgotten. The part after a suspension was a new run from before the restore, for which nobody was asked.

**Fix.** The run keeps the record's sum. A record with no gap shows that no other job paid for its nodes, so they are asked about every part. Each part falls back on its share of the sum, if that makes up for more time than the dates took.

**Rejected,** by reasoning: letting the whole record stand. It charges the suspension, and charges a later part twice if the agents remember only that.

**Cost.** A share is at the record's mean draw. Together the shares are wrong by as much as the removed time's energy differs from that mean.

**Test.** `TestADateLeavesAKeptRecordTheEnergyThatItsNodesHaveForgotten` and `TestAKeptRecordPaysForItsTimeAfterADatedSuspension`; on real processes `late-date-wipes-kept-record`, `dated-suspension-halves-kept-record` and `dated-suspension-halves-revived-job`.

# A job in a gang was billed another's energy

**Found** by reading the code, by a model, and then shown on real Slurm.

**How it showed.** With turns of 5 s, a job that drew 1.3 kW was billed 2 kW for 8 s, with no gap.

**Cause.** When a list had a job suspended, the time that it had run since the last was taken as one stretch from that list on. With turns shorter than the gap between lists it is several, and others' turns lie between.

**Fix.** While a job is suspended, the reconciliation sends `SchedulerTimeSlice` as `turn_ms`. A job that has run for a whole turn or more since the last list has that time as a gap.

**Options that lost.** A gap for every gang would also drop what is measured rightly with the default of 30 s. `squeue` has no format letter for the date of a suspension.

**Test.** `TestTurnsInAGangAreNotMeasuredAsOneStretch`, `TestAGangsTurnIsSlurmsTimeSliceOrElseTheShortest`; `gang-bills-others-energy`.

**Cost.** One `scontrol show config` for each such list. With short turns, nearly all of a gang's energy is a gap, and so is a preempted job's since the last list.

**Left.** A turn that is cut short, as by another job's end, can still hide in less than a turn's time.

# `lab import` judged readings before it knew their unit

**Found by** six scripts from an independent test of f1db4f7: `import-milliwatts-lose-work`, `import-header-unit-ignored`, `import-refuses-dmon`,
`import-days-as-seconds`, `import-dead-sensor-spreads` and `import-runaway-takes-nodes`.

**Cause.** A shape is scaled to its own peak, so the importer never read a column's unit: it seemed not to matter. Two later features made it matter.
Cells with a unit were converted to watts while bare ones were not, and readings over "20,000" were dropped as absurd.

**Fix.** Every reading becomes watts as it is read (`workload/units.go`), by its cell, a row of units or the header. What is left out is decided after that (`faulty.go`).

| Question | Options | Choice |
|---|---|---|
| Many readings are impossibly high | Drop them: loses a GPU's work in unnamed milliwatts. Keep them: a code such as 99999 sets the scale | Refuse above 5%, but for the all-ones codes of 16 and 32 bits. Nothing in the file tells the two cases apart |
| Times such as 46085.5 | Take them for days: misreads seconds since midnight, which cover the same range from 09:08 to 17:15 | Refuse, and offer `--time-unit days`. Whole steps stay seconds |
| A reading of 0 W | Always a gap: a lone meter's real zero would keep the last reading | A gap only if another sensor never reads 0 |
| A job with no end | End it when another job takes one of its nodes: wrong wherever nodes are shared | Leave it out by its age, and name younger ones that keep nodes from later jobs |

Trying others of each kind found three more: times of day that pass midnight began another run, `20260304080000` was taken for seconds, and so was a
spreadsheet's time of day.

**Tests.** The rows on units, silent sensors and jobs with no end in `TestAFileIsReadRightOrRefusedForItsCause`, and the six scripts.

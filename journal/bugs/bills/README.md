# Lessons: bills and records

Most of these entries patch the design of f1db4f7, in which every root worked out its own bill from the nodes' reports, and the roots then chose among their guesses.

- **Choosing the best of several guesses does not converge.** "The record with the least gap wins" favoured [the root that had seen least](root-that-saw-least.md). Each new tie-break let another
  wrong record win ([1](guest-billed-twice.md), [2](paused-root-misdates-tallies.md), [3](bills-in-twisted-seeds.md)), until there were nine. A fact needs one author.
- **Never date a measurement by its arrival.** A pause, a long link or a starved root then moves energy from one job to another ([1](paused-root-misdates-tallies.md), [2](billed-after-the-end.md)).
- **A length is not the difference of two dates.** One step of the clocks billed [an hour for 14 seconds](all-clocks-step.md).
- **Read a counter.** Samples of a job with a rhythm were [10% off](rhythm-misbilled.md), and no choice of moments brings 100 samples within 1%.
- **Copying spreads damage.** With no checksums, [one flipped bit](flipped-bit-in-records.md) deleted the records on every root.
- **Acknowledge only what is on disk** ([entry](tallies-acknowledged-too-soon.md)), and store what is known to be missing, so that an answer can say so ([entry](backup-lacks-records.md)).

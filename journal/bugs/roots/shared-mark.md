# Roots shared one mark, or had one that they could not write

**Found by** a model that tried other testers' leads.

**How it showed.** With `WATTLEASE_MARK` set once for three roots, two whole disks counted as lost after a restart, and the advice was to
restore. With new marks on a full file system, the roots started and never saved anything (`faults/roots/shared-mark.sh`, `mark-disk-full.sh`).

**Cause.** Opening a mark proved only that the file could be opened.

**Fix.** A root locks its mark, and writes it once before it starts. A new one that cannot be written is no mark: the root warns, or refuses if `--mark` named it.

**Tests.** `TestMarkIsLocked` and `TestNewMarkThatCannotBeWrittenIsNoMark`.

**Cost.** One more sync at a start.

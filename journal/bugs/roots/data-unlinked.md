# Roots saved changes to files that had no name

**Found by** a model that recreated public bug reports.

**How it showed.** The data directories of two running roots were deleted. A lowering was still called saved, with no warning, and after a
restart no root could lead (`faults/roots/data-unlinked.sh`).

**Cause.** An open file can be written and synced after its name is gone.

**Fix.** After each sync the store checks that `root.db` is still the file that it wrote. If not, the write fails, and its retry first
copies the open file's records to a new one, making the directory if need be. Only failing would have been simpler, but the open file is then the last
copy, and the restart that an operator would try destroys it. A file that someone has put in its place is left alone, and the root stalls and says why.

**Tests.** `TestWriteThatSucceedsIsInTheDirectory` and `TestFileThatWasPutInPlaceOfTheOpenOneIsLeftAlone`.

**Cost.** One `stat` for each write. A root that is restarted before its next write has simply lost its disk.

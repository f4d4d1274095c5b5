# A backup with suspended jobs could not be restored

**Found by** an independent test of backups, by a model.

**How it showed.** Twelve jobs were suspended and resumed. The next backup passed `--dry-run`, and its restore waited for ever (`faults/recovery/suspended-jobs-spoil-backup.sh`).

**Cause.** Each root decoded the backup, encoded it again, and hashed that for the others to compare. The state had gained its first map, whose keys came out in any order.

**Fix.** A root now hashes and proposes the file's own bytes, so files that were already written restore too. The encoder also sorts keys, so equal states give equal bytes.
A dry run builds the first state as a restore does, and in a root's cluster directory it checks the admin's token.

**What lost, and wrong guesses.** Sorting alone would have mended this map, and left restores to depend on every later field.

**Cost.** Fields are stored in another order, which every version reads.

**Tests.** `TestAStateWithMapsAlwaysEncodesAlike`.

# An edit of the cluster file lost a list, or went unseen

Found by an independent test of the fixes of roots, by a model.

**How it showed.** A manager that was given the new file was served by rolled-back roots, at 198 kW under 150 (`new-file-lets-founders-lease`). Nodes that were off while the roots moved back never found them (`roots-moved-back-strand-off-nodes`).

**Cause.** Any edit dropped the cached list with its version. Two edits that undo each other were not seen at all, which mattered once a list hid the file's roots.

**Fix.** The list is kept if the edit only catches up with it. If it has none of the file's roots and the file is newer, those are asked too. Dropping it instead would strand a machine whose stale file is merely copied again.

**Test.** `edits_test.go` in `cluster`.

**Cost.** A stale file that is copied again makes its machine ask the retired roots again.

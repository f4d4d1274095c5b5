# One flipped bit left a root unable to write its records

**Found** by billing seed 4558.

**How it showed.** Every write to `jobs.db` failed with an index out of range, for good. The file was never set aside, and the root could answer for no job.

**Cause.** A small bucket lies inside its parent's record, with a page header whose number is 0. Reading ignores that number, so the check of the whole file passed. A write frees the page that it names: one beyond the file, or worse, one in use.

**Fix.** `boltfile.Check` demands that the number is 0. That covers the roots' logs too.

**Test.** A case of `TestDamageIsFound`.

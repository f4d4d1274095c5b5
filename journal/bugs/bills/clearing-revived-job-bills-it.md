# Clearing a revived job away bills it (open)

**Found by** an independent test, by a model. A job of 8 s paid for about 40, up to the `job end` that cleared it after a restore.

**Cause.** With new agents and no kept file, nothing tells that call from [a true end notice](revived-end-unbilled.md). Both scripts send `job end` with the admin's token.

**What failed.** An end that gave a reason, and was not a scheduler's, was taken for a person's and left a gap. That mended this script and broke `revived-end-unbilled`,
since the command always sends a reason. A job that really ran on lost its energy, so the change was undone.

**Left to try.** Going by the token's role alone, and having epilogs use a scheduler's token. Going by the reason's words would pass both scripts, but would tell nothing true.

**Test.** `clearing-revived-job-bills-it`, which is expected to fail.

# A change that left the history was no longer overdue

**Found by** an independent test of the clients, by a model.

**How it showed.** A floor waited for a dead node while 20,000 other changes were saved. Its warning went, and `oldest_pending_change_seconds` stayed 0 even when later changes were overdue (`pending-outlives-history`).

**Cause.** Only the history has a change's date. One with no date was taken for a recovery, and the metric looked at the first alone.

**Fix.** Such a change has the date of the oldest entry that is left, and the metric takes the greatest age of all.

**Test.** `TestAChangeStaysOverdueAfterItHasLeftTheHistory`, seen to fail. The metric has only the script.

**Cost.** The age of such a change was too low. From format 5 on it takes its date along when the history drops it (`TestAPendingChangeKeepsItsDateAfterItHasLeftTheHistory`).

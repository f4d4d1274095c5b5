# Leads on saved data and recoveries

| Suspicion | Outcome |
|---|---|
| A saved change is lost if most roots are rolled back while all who knew of it are down, or if a root is resumed from its memory | [Open](../bugs/recovery/cut-off-process-follows-a-copy.md) in one form, `rollback-with-no-caches-raises-cap`; the others were only read. The manual excludes both, and nothing is left that could show the change. One form is now caught: [a manager's cache shows a lost change of the roots](../bugs/recovery/rolled-back-roots-blame-manager.md) |
| A snapshot lets a lagging source of records pass for current | [Fixed](../bugs/bills/snapshot-during-a-copy.md) |
| A root cannot catch up from a snapshot of over 256 MiB | Only read. [A message may now have 2 GiB](../bugs/recovery/full-state-cannot-be-restored.md) |
| A restore loses the history since the backup, and after a crash 30 s of draw | Not tried. The history is in the log that a restore replaces, and the manual names the 30 s |
| A clash of cursors keeps a new leader from an old root's fuller records | Only read. [An old root is now asked with an ordinary cursor](../bugs/recovery/last-old-root-blocks-going-back.md), and its records are merged |
| An agent that misses a misdated recovery stays at its floor | [Fixed](../bugs/recovery/agent-misses-misdated-recovery.md) |
| A kept change is reported as lost after an accepted loss | Only read. It still holds for the log's last entries, [whose revisions another leader may have used](../bugs/enforced/lost-revision-enforced.md) |
| Upgraded roots differ on the outcome of a change of 0.1.0 | [Not tried](../bugs/recovery/upgraded-roots-refuse-differently.md) |
| A restart on a ticket makes another root advise `--without` | [Fixed](../bugs/roots/ticket-brings-wrong-advice.md) |

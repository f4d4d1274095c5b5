# Upgraded clusters misjudged which records were lost

**Found by** an independent test of the operator's tools, by a model.

| how it showed | cause | fix | test |
|---|---|---|---|
| After a restore with a `jobs.db` of 0.2.0 put back, `usage` named no lost period, though jobs were gone | A book of format 1 cannot tell a skip from a restart, and noted none. The other roots believed it | A restore notes the time since the backup, or since that book's last entry | `TestARestoreOverABookOfFormat1NamesTheTimeThatItLost`; `old-records-hide-lost-time` |
| After an accepted loss, `usage` and `backup` failed with "no root has whole records", though one had | A cluster from 0.1.0 lacks its first days for ever. With any new gap, an old `jobs.db.damaged` was blamed for those | An archive remembers that it had given that past up | `TestDamageThatWasHealedIsNotBlamedForAPastThatWasGivenUp`; `healed-damage-blocks-backup` |

**Cost.** One optional field in the head of `jobs.db`.

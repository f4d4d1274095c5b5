# A restore shrank the record of a job that had grown

**Found by** an independent test of the fixes to bills, by a model. A job had 2 nodes in the backup and 8 later. The first list after the restore cut its right record from 117 Wh to 33.

**Cause.** [An earlier fix](kept-records-ignore-more-dates.md) took any lesser node time for a scheduler's correction. Here the book had only lost the growth.

**Fix.** A kept record loses only the node time that an earlier end explains, unless a scheduler has dated a resize since the restore.

**Cost.** Such a record also stands against an earlier end, as in 0.4.0.

**Test.** `TestAKeptRecordStandsIfTheBookHasOnlyLostItsGrowth`; on real processes `restore-shrinks-grown-record`.

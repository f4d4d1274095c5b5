# Each page of a search read its whole day

**Found by** a test of the system at its limits, by a model. With 1,400,000 jobs in a day, a page took seconds.

**Cause.** The index of a day is by job, so every record was decoded to learn its end.

**Fix.** Each entry of that index now has the record's first end and number. A page reads the newest records in growing rounds, and drops the entries that it no longer needs. The file's format is the same, since 0.6.0 reads only the keys.

| One day of 400,000 records, on two cores; three runs | Entries with no end, as before | Now |
|---|---|---|
| A page of 100 | 0.63 to 0.73 s | 0.10 to 0.17 s |
| A search that nothing fits | 0.22 to 0.27 s | 0.27 to 0.32 s |

Sorting the entries by their ends was tried first. It took 0.25 s for a page, and 0.65 s for the second search, which then read the file out of order.

**What is left.** A page still walks its day's index, and reads every record that 0.6.0 has saved. The day of 1,400,000 was not run again.

**Tests.** `TestAPageAsksForLittleMoreThanItsOwnRecords` and `TestASearchReadsOnlyTheRecordsThatItStillNeedsAndThoseOfTheLastRelease`.

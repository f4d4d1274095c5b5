# A list of 100 jobs took 2 GB, and a job with no record was said not to have ended

**Found by** a test of the system at its limits, by a model.

**How it showed.** One day had 1,400,000 records. `job list --since 2d` took 7.6 s or passed its timeout, each leader grew by 2 GB, and five searches cost four elections. Once that day had gone early, `job show` said that no such job "has ended in the last 35 days". The roots were real, and their file was generated. A script that filled the day through the API did not finish in 220 s on three cores, and was not kept.

**Cause.** A search collected all of a day's fitting records before it sorted them. The refusal's text was fixed, whatever the file lacked.

**Fix.** The archive shows a search one record at a time, and the search keeps at most two pages of them. The leader grows by 110 to 150 MB. The refusal says so if part of the 35 days has no records.

**What is left.** Each page still read its whole day, [until later](page-of-a-search-reads-its-day.md), and [one election remained](../../at-the-limits.md#a-full-jobsdb).

**Tests.** `TestASearchHoldsOnlyAboutAPageOfADaysRecords`, and `TestAFloodOfJobsOrNamesTakesBoundedRoom` for what the file lacks.

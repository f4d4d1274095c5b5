# A kept record was cut at its mean draw, with no gap

**Found by** a model that read the code while it fixed other bugs. If dates took 3 s from a record whose agents had forgotten them, the rest was billed 25.5 kJ for 25.

**Cause.** [The share](dates-wipe-kept-records.md) assumed that the removed time had the mean draw.

**Fix.** The record's peak bounds what that time can have had. The job pays what is surely left, and the bill shows a gap that would make up the rest at the peak draw. A steady job has none.

**Rejected.** A gap beside the mean charge, since that can still charge too much.

**Cost.** An uneven job pays too little, by at most the removed time at its peak. How the rest is divided among several runs of the job is still by time.

**Test.** `TestAKeptRecordOfAnUnevenDrawShowsAGapWhenItIsCut`.

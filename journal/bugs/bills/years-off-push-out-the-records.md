# Roots that started years later pushed their records out

**Found by** the test of stored formats, before the change was released.

**How it showed.** Roots opened old data with clocks 13 years ahead. The record of a job that had ended was gone.

**Cause.** A running job was cut at each of the 156 months' ends between. The archive keeps the last 35 days that have any record.

**Fix.** A run is cut only at the last month's end, as in format 6.

**Tests.** `TestYearsWithNoRootGiveARunOnlyTwoRecords` and `TestDataOfEachFormatOpenWhole`.

**Cost.** A run that spans two months' ends, since no root ran or it was in doubt for a whole month, is divided only at the later.

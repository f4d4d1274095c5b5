# A full ext4 took the log's reserved blocks

**Found by** an independent test of recovery, by a model (`full-ext4-stalls-the-roots`). On a full ext4 no change was saved, and all nodes fell at the next takeover.

**Cause.** The data file holds its room past its end. It grew by a write of zeros from memory that had never been touched. On a nearly full ext4 the kernel's first copy of such a page comes up short, and
ext4 answers a short write past the end by freeing every block past the end. The store then took "no space" for harmless, and tried the same append for ever, beside a reserve that it did not use. The test ran on tmpfs, which does none of this.

**Fix.** The file is made longer first, so no write passes its end. A file that cannot grow all the same moves into the reserve, if that has more room.

**What lost.** Giving the file its whole length at once is as safe. But a reserve that is used again must be zeroed over its length, and every copy of a data directory would be 16 MiB longer.

**Cost.** Two more system calls for each 256 KiB of log.

**Tests.** `TestAFullExt4OrXFSTakesThemToo`, on images of both; without the fix, ext4 left the file 0.7 of its 16 MiB, and XFS passed. `TestADataFileThatHasLostItsRoomMovesToTheReserve`.

# One flipped bit deleted every job's record

**Found by** a trial of other tests' leads and an earlier check, both by models. The damaged page that ate all memory came from the earlier check.

**How it showed.** A bit flipped in one root's `jobs.db`, and another root later got a new disk and copied it. In the letter of a feed's item, or in a sealed day's number, the flip made every root
seal all its days and delete every record. In a job's energy it turned 1 MJ into 269 MJ on all roots. In a page's header it made the root take all memory at every start.

**Cause.** Bbolt checks only its two meta pages, and nothing else was checked. The roots copy from each other, so what one believed, all did.

**Fix.** Each value ends with a checksum of its key and itself, and each bucket keeps the sum of its checksums, which shows an entry that has vanished (`table.go`). The pages are walked by
`boltfile.Check`, as those of `root.db` are. The whole file is checked at a start, once an hour, and before anyone copies it from its beginning. Only that check sets a file aside: before, any panic
did, so a bug would have cost all three files. A file of format 1 is copied into a new one, and its daily totals stand in for the checksums that its records lacked.

**Tests.** `TestAFlippedBitChangesNothingOrSetsTheFileAside`, `TestAFileThatIsCutShortIsSetAside`, `TestAPanicDoesNotCostAWholeFile`, `TestAFileOfFormat1OpensWhole` and
`TestDamageInAFileOfFormat1IsNotCarriedOver`; on real processes `feed-bit-seals`, `day-bit-seals`, `bill-bit-flip` and `jobs-db-eats-memory`.

**Not done.** A checksum that old versions skip, as a CBOR tag, needs no new format. But a flip in the tag then makes the value look like an old one, and no checksum of a value shows that a
page has lost its last entry.

**Cost.** The file has a new format, and a root reads all of it when it starts: 1.5 s for 700,000 jobs in 452 MB, from the page cache of a busy host. Uses of the file now take turns, since a panic can leave bbolt's locks held.

**Left.** Damage to a page's links while a root runs is found at the next check, and not before bbolt follows them. A damaged file is set aside whole.

`bill-bit-flip` once failed with no energy from the emptied root, and that run's log was not kept. It was then right in 14 runs of 14, twelve of them six at a time on one core. The cause is not known.

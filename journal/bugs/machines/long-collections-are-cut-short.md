# A BMC's long collections were cut short

**Found by** a review of every bound in the code, by a model.

**How it showed.** It was only read. Members of a collection past the 256th were never looked at, so a part's limit or its sensor could be missed with no word.

**Cause.** The bound against endless collections truncated them.

**Fix.** A collection is read whole. One with over 256 pages is an error.

**Test.** `TestACollectionIsReadWholeOrNotAtAll`.

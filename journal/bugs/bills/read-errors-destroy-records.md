# A few seconds of read errors deleted every copy of the records

**Found by** an independent test of storage, by a model.

**How it showed.** Reads of `jobs.db` failed for 6 s on all roots. No byte was harmed, yet up to 5,000 of 30,000 bills were gone for good (`read-errors-destroy-records`).

**Cause.** Each root set its file aside. The new, empty one could not be read either, and was set aside under the same name.

**Fix.** If the new file cannot be read, the old one is put back and tried again. A second test showed that this must hold if it cannot be written, too (`storage-outage-leaves-records-aside`). And no file that was set aside is deleted, which holds for `root.db` too. Keeping only the largest earlier one was tried first, and lost the sound file in a second outage (`second-outage-destroys-records`, `flaky-reads-bury-the-sound-records`).

Never taking a read error for damage was not chosen: one bad sector would then leave a root without records for good.

**Cost.** Damaged files take room until an operator removes them. If the errors end just between the two reads, that root's sound file stays aside, and it copies the others'.

**Tests.** `TestASoundFileOutlastsStorageThatCannotBeRead` and `TestASecondDamagedFileDoesNotDeleteTheFirst`.

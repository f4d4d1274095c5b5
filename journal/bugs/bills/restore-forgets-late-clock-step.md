# A restore forgot a step of the clocks after its backup

**Found by** a model that read the code while it fixed other bugs. A job that ran through the step and the restore was billed an hour too much.

**Cause.** The restored book went on with [the steps of its backup](restore-undoes-old-clock-step.md).

**Fix.** `jobs.db` keeps the book's clock. The root that dates the restore takes the steps from its file, if that is later than the backup.

**Left open.** A step that this root's file lacks still counts as time: if the file was lost, or the step came just before the crash or in the outage. With no file, a step forwards leaves the same data as a longer outage.

**Test.** `TestARestoreKeepsAStepThatOnlyItsFilesHave`; on real processes `restore-forgets-late-clock-step`.

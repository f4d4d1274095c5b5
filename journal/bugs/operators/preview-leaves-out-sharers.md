# A preview never named a job whose nodes all had a newer one

**Found by** an independent test of the clients, by a model (`preview-leaves-out-sharers`).

**Cause.** Each node counted only for its foremost job.

**Fix.** It counts for each of its jobs, and once in the machine's draw.

**Test.** `TestAPreviewNamesAJobThatIsForemostOnNoNode`.

**Changed check.** `jobs.txtar` expected a guest of four nodes to be listed with the two on which it was foremost. It now expects all four.

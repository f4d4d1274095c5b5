# A held array failed every reconciliation

**How it showed.** While an array that had lately been submitted was held, the list of jobs had an id that was too long, and the roots refused all of it.

**Cause.** A job that is requeued while suspended leaves one trace: it is held, and its submission is recent. A held array looks the same, so its row was sent as a job that had ended. That row names all its waiting tasks.

**Fix.** A row that stands for several tasks is never taken for a requeued job (18eca0c6).

**Test.** `TestAListNamesTheHeldJobsThatMayJustHaveBeenRequeued`.

**Lesson.** Such a row had [failed every reconciliation before](long-array-blocks-lists.md). The rule for requeues was a second way into the list of ended jobs, and lacked the first one's check.

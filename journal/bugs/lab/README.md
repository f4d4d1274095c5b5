# Lessons: the lab, the auditor and the tests

- **Test the judge with doctored records.** The auditor passed [seven kinds of broken run](auditor-passes-broken-runs.md). Two got through because it merged its inputs before it checked them.
- **A judge needs a third verdict.** With only "held" and "broken", runs that it could not judge got one or the other ([entry](auditor-fails-sound-runs.md)).
- **"Throughout 10 s" is easy to dodge by accident.** A job that was fed for 0.3 s in every 8 [starved for 48 s and passed](audit-passes-starving.md).
- **Remove each safety rule, and see a test fail.** [Ten rules](rules-without-tests.md) had no such proof.
- **A wrong import is worse than a refusal.** Columns that the importer did not read changed the meaning of those that it did ([1](import-misreads.md), [2](import-guesses-units.md)).

# A researcher could read the machine's draw, and count others' jobs

**Found by** an independent test of access, by a model (`researcher-reads-the-machine`, `cursor-counts-others-jobs`).

**Cause.** The dry run of a sign-out had the usual preview. A search's cursor had the number of the cluster's last record.

**Fix.** A researcher gets no preview. Its cursor has the number of the last record that fits its search, which parts those just as well. Encrypting the cursor would still have shown when it changed.

**Cost.** A researcher's first page reads all the days of its search, if there is a second page.

**Test.** `TestACursorAndAPreviewTellAResearcherNothingOfOthers`.

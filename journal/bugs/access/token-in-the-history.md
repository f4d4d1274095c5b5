# Revoking a token by its value published it

**Found by** an independent test of access, by a model (`revoking-by-value-publishes-the-token`). A viewer read it in the history, and it still worked.

**Cause.** Refused and denied changes are recorded with their texts.

**Fix.** Every text of a change's body passes one filter, which replaces tokens and sessions. Refusing such a body lost: one user could then stop a scheduler's lists with the name of a job. A first admin's token that is not of the usual shape is not recognized.

**Test.** `TestASecretThatIsGivenByMistakeIsWrittenNowhere`.

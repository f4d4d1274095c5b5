# Errors still quoted secrets from files of BMCs and meters, and tokens from the command line

**Found by** a model that checked the tests against the rule that no error quotes a secret. Only the file for sign-in had had each line spoiled.

**Cause.** A file that parses can still fail to load, and the library's message then quotes a value or a doubled key. Errors about arguments quote them, and a unit's log keeps that.

**Fix.** One function words such failures. The program's last error passes the filter for tokens.

**Tests.** Package `slips` spoils each line of all three files in 66 ways. `TestNoErrorQuotesATokenThatWasGivenInTheWrongPlace` has the arguments.
`TestASecretThatIsGivenByMistakeIsWrittenNowhere` now puts a token in each text of each call, and `TestEachRoleGetsOnlyItsOwnCalls` has dry runs and a researcher's fields. Those two found nothing.

# An error in the file for sign-in gave its secret to anybody

**Found by** an independent test of access, by a model (`slip-hands-out-client-secret`).

**Cause.** The parser's error quoted the line, and went to a caller with no token. Two other files cut that quotation off by hand.

**Fix.** One function words YAML errors for all three files, and quotes nothing. An unknown key is shown only if it looks like a key. The caller is told only which root's log has the cause, also for `ca_file`.

**Cost.** An admin has to read a log to mend the file.

**Test.** `TestNoSlipInTheFileForSignInQuotesItsSecret` spoils each line in 44 ways. `TestTheFileSaysWhereNamesAndGroupsComeFrom` has the caller's side.

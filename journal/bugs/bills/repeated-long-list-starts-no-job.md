# A long list that was repeated started no job

**Found by** an independent test of long lists, by a model.

**How it showed.** A list with `as_of` met an election, and was sent again under its request id. The answer was 200, and its 4,000 new jobs did not run.

**Cause.** A list starts no job if another has ended jobs since it was made. It knew its own parts by its date, which is new at each try. So the repeat took its first try for a newer list.

**Fix.** From format 7 on, a part names its list's id, and the state goes by that.

**Tests.** `TestAListThatIsRepeatedIsNotOvertakenByItsOwnParts`; on real processes `repeated-long-list-starts-no-job`.

# A fallen stray stayed reserved

**Found by** an independent test of recent fixes, by a model.

**How it showed.** Nodes with `keep` that were taken for off fell to their floors, but 3.1 kW stayed reserved for each. The cap of 100 kW was not in force at 76.8 kW.

**Cause.** No announcement lowers a stray's floor, since it may be a late one.

**Fix.** The leader remembers the run and the clock of the announcement that had the kept setting. A later one of that run with no such setting lowers the floor, in an entry of format 5.

**What that missed.** The script then failed once on a busy machine. The leader tried only once, and only for the exact watts of the last announcement. A test showed three ways to miss: the fall is heard before the reserve is saved,
the setting falls in two steps, or a late grant leaves a floor that has no deadline. Which of them struck that run is not known. Now every later announcement of that run is compared with the record, and every root follows them, so an election loses nothing.

**Cost.** If the agent restarts between the two, or a root leads that has restarted since, the setting stays reserved until `node on` or `node off`.

**Tests.** `TestAStraysReserveFollowsItsFallHoweverThatIsHeard`, `TestAStraysKeptSettingIsFreedOnlyByALaterWordOfTheSameRun`, `TestASettingThatIsKeptThroughAWrongNodeOffIsReservedOnceHeard`; script `fallen-stray-stays-reserved`.

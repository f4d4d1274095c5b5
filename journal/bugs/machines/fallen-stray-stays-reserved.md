# A fallen stray stayed reserved

**Found by** an independent test of recent fixes, by a model.

**How it showed.** Nodes with `keep` that were taken for off fell to their floors, but 3.1 kW stayed reserved for each. The cap of 100 kW was not in force at 76.8 kW.

**Cause.** No announcement lowers a stray's floor, since it may be a late one.

**Fix.** The leader remembers the run and the clock of the announcement that had the kept setting. A later one of that run with no such setting lowers the floor, in an entry of format 5.

**Cost.** If the leader changes or the agent restarts between the two, the setting stays reserved until `node on` or `node off`.

**Tests.** `TestAStraysKeptSettingIsFreedOnlyByALaterWordOfTheSameRun`, `TestASettingThatIsKeptThroughAWrongNodeOffIsReservedOnceHeard`; script `fallen-stray-stays-reserved`.

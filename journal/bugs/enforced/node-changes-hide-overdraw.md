# Changes of nodes hid an overdraw

**Found by** an independent test of the real programs, by a model.

**How it showed.** The machine stayed 12 kW over its cap while a loop set floors.

**Cause.** The leader dropped all readings that followed an older roster.

**Fix.** Such a page still records overdraws if the members are the same: their count is equal, and none has joined since. A stream of moves in one enclave still spoils its readings, as they name nodes only by place.

**Tests.** `TestReadingsOfAnOlderRosterShowAnOverdraw`; script `node-changes-hide-overdraw`.

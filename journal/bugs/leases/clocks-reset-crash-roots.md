# Clocks at the start of 1970 crashed each leader

Found by an independent test of wrong clocks, by a model.

**How it showed.** Two leaders in turn panicked on a nil map (`clocks-reset-crash-roots`).

**Cause.** The record of the draw made its map when 30 s had passed since a date of zero.

**Fix.** It also makes the map when it has none.

**Test.** `TestTheFirstSecondsOf1970AreRecorded`.

**Cost.** None.

# Rising loads passed for the repair of a meter

**Who found it.** An independent test of the fixes for meters, by a model.

**How it showed.** A meter that read 78% was believed again once the other loads rose by 5 kW, and the feed reached 221 kW under a cap of 190.

**Cause.** Any gain of 2% over the wrong meter counted as a repair.

**Fix.** The gain must be more than the other loads can have risen in that time.

**Test.** `TestAMeterThatLosesAnInputIsDoubtedUntilItIsMended`, and `rising-loads-pardon-a-broken-meter`.

**Cost.** A repair that is smaller than `other_rise` looks just like such a rise, so it takes a restart of the reader.

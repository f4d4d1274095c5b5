# A frozen part discredited a sound meter

**Found by** an independent test of recent fixes, by a model.

**How it showed.** A GPU's sensor froze at 560 W, and a light job followed. It was billed no energy.

**Cause.** When the meter read under three quarters of the parts' sum, the guard always blamed the meter.

**Fix.** The meter must also be under that sum less the largest part whose reading has stood still for longer than its own. Always leaving out the largest part was rejected: a stuck meter would be believed on a node with one GPU.

**Cost.** Two frozen parts can still outvote a meter, which is a gap in bills.

**Tests.** `TestOneFrozenPartDoesNotDiscreditAMeterThatMoves`; script `frozen-part-discredits-the-meter`.

# A failed sensor hid a stuck part

**Found by** an independent test of recent fixes, by a model.

**How it showed.** One GPU's sensor had failed, and another GPU drew 560 W over a limit of 335 W. 3,824 W was drawn under an enforced 3,600 W.

**Cause.** The fix of `one-lost-sample-demotes-a-node` judged an unread part at 0 W, so its share covered the other's excess.

**Fix.** An unread part is judged at the lowest limit that it has lately had. Only the rest of its peak is a guess.

**Tests.** `TestAReadingSaysHowMuchOfItStandsInForFailedSensors`; script `failed-sensor-hides-a-stuck-part`.

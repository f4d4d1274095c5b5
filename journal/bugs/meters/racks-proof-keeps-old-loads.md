# A rack's proof kept its old other loads

**Who found it.** An independent test of meters, by a model.

**How it showed.** They rose from 3 to 7 kW, and `limit show` stayed 11% under the PDU for good.

**Cause.** The figure with no margin moved only by over half of `other_rise`.

**Fix.** It moves once its last eight readings are all beyond the meter's error.

**Test.** `TestTheFigureForProofsFollowsTheMeterThoughTheLineCannot`, and `racks-proof-keeps-old-other-loads`.

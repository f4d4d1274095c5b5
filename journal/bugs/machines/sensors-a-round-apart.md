# A sound node of several parts was called overdrawn

**Found by** seeds of parts, of which about 1% missed `reuse`. In 480900010076 and 480880000167, a node's whole range was set aside long after the last fault.

**Cause.** A guard takes a reading once every sensor has a new sample. After one lost sample, it did so between the sensors' turns, for good. One part was then always a round old,
so cuts showed later than the node's data sheet says, and the agent took that for disobedience.

**Fix.** A reading waits, once, for a sensor that is about to be sampled again.

The other misses came from the cushions that a guard leaves on its parts. Each row is seeds 480881000000 to 480881001499, and differences of two or three are chance.

| | Missed | How |
|---|---|---|
| Before, on 600 other seeds | 4 of 600 | |
| With the fix | 6 | Four by the cushions of parts with flags, which left 20 W a node unused |
| **And no cushion on a part with a flag** | 5 | None of that kind |
| And no cushions counted while a part draws as when it was free (751e880b) | 2 | In both, an idle node whose demand had risen stayed at its floor. That is worse, so it was reverted |
| The same with half the tolerance | 3 | Not kept, since it proves nothing |

**Still open.** Without flags, a node that is set just above its demand reads as held back at a higher level, since the other parts' cushions then count. Its manager raises it far, again and again.

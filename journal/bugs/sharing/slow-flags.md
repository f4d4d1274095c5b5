# A slow sensor's flag was believed too little, and too much

**Found by** 16 of 20,000 seeds with holds, which missed `reuse`. Holds played no part. We sorted them by their nodes' settings in the last 12 s:

| Seeds | Pattern | State |
|---|---|---|
| 9 | A node that its flag calls throttled creeps up by 10 W at a time. All but one had an `error` of 2% | Fixed |
| 2 | A flat node with a flag leaps to its maximum again and again | Fixed |
| 2 | The same creep with no flag | Open: `rise-found-late` |
| 3 | On a machine of a few slow nodes, cushions and probes never all pause at once | Not traced further |

The seeds had shifted by then, so each fix was shown on a fixed scenario.

**The creep.** A probe with a flag took strides of 0.5% of the range, since a flag needs no margin. But the level counts as outgrown only once a reading is above it by more
than the sensor's error, and it averages smaller raises in. Now an idle node that is flagged probes at once, and it or a second stride goes past that error.
That is only for sensors whose round trip is over 1 s.

**The leap.** A node at 1,233 W was cut from 2,299 W to 1,231 W. Its next reading was flagged, with a mean bound of 1,302 W, which passed for proof of a demand above 1,302 W.
So it leapt, was cut, and leapt again. A flag now proves only the lowest bound that the window can have had.

| `misplaced_pct` on 64 nodes, one run each | Before | The stride alone | Both |
|---|---|---|---|
| 32 idle nodes rise with no notice | 6.85, and `reuse` broke | 2.06 | 2.05 |
| 32 nodes stay at 1,233 W | 2.64, and `reuse` broke | 2.64, and it broke | 0.98 |

A scenario on each of the three named devices scored just as before. **Test:** `TestReuseHoldsOnSlowSensorsWithFlags`.

**A wrong guess.** In two other seeds a node had 150 W more than the want in its grants, so we blamed the sharing. But grants show a want without its guesses, and the cause was [the job's median](light-nodes-lifted.md).

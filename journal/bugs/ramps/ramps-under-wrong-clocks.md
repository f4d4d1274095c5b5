# One wrong clock undid a ramp, or finished it at once

Found by independent tests of the core and of the operator's tools, by models.

**How it showed.**
- With one root down and another's clock an hour fast, `cap set --ramp` fell as asked. When the third root returned, the ceiling jumped back to the old cap, and the fall came an hour late.
- With a slow clock, a rise of 15 minutes was over at once.
- With all roots up, a step of the leader's clock made a fall arrive at once, and for good.

**Causes.** While two clocks disagree, the state's time is a window from one to the other. A fall was fixed to the later end and a rise to the earlier, and nothing moved them when that end was taken back.
A step of the leader's own clock made both peers' readings look old, so the first peer to be heard again seemed the only one that ran.

**Fix.** `carryRamps` moves such ramps with their end of the window, so they stay where they have got to. After a step, the leader knows no time until it has heard each peer again, or that peer has been silent by the steady clock too.

Advancing ramps only by the time that both ends agree on was the first idea. The earlier end stands still while a clock is slow, so a fall would have stood still too.

**Left as it is.** `limit add --for` during a disagreement counts from the later clock, so it lasts too long, and its end is printed. Moving it as well would end it early if the disagreement began after it was added.

**Tests.** `TestAFallGoesOnWhenAFastClockIsOutvoted`, `TestARiseGoesOnWhenASlowClockIsOutvoted`, `TestAStepOfTheOwnClockIsNeverTakenForADisagreement`; `faults/ramps/cap-ramp-wrong-clock.sh`, `cap-rise-slow-clock.sh`, `leader-clock-step.sh`.

**Cost.** After a step of its clock, a leader with limits renews no lease until the next hellos, or for up to 3 s if a peer dies just then.

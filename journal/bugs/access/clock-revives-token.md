# One slow clock revived an expired token

**Found by** an independent test, by a model. The project's own journal had the case of a new leader.

**How it showed.** With one root down and another's clock a day slow, an expired token raised the cap.

**Cause.** Two clocks that disagree give a range, and tokens expired by its earlier end. A leader that had heard no majority used its own clock.

**Fix.** Tokens expire by the later end. With no majority's time, a token that can expire is told to try again.

**Tests.** `TestNoSingleClockRevivesAToken`, and `faults/access/clock-revives-token.sh`.

**Cost.** While a root is down, one fast clock can lock out tokens that expire. An admin's token that never does is always left.

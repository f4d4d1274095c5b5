# Any change made a limit for every day stop repeating

**Found by** an independent test of limits, by a model.

**How it showed.** After new watts, `--from 08:00 --until 18:00` gave a `mon-sun` limit those hours for one day only (`changed-every-day-limit-stops-repeating`).

**Cause.** Each change dropped days that leave out no time.

**Fix.** From format 5 on they stay.

**Test.** `TestALimitForAllSevenDaysRepeatsAndHasNoEnd`.

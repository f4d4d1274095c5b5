# Lessons: ramps

- **A ramp makes every brief mistake last.** Without one, a wrong cut costs 100 ms. With one it [costs minutes](ramp-in-seeds.md), so ramps exposed bugs all over the sharing.
- **Follow the draw, and not the bookkeeping.** Splits, new circuits and changed floors [looked like falls of demand](ramp-mistakes-bookkeeping.md). So did [the estimator's guesses](ramp-took-guesses-for-facts.md).
- **Track amounts, and not timers.** A timer that spared all falls after any change was restarted by a change of 1 W, and let 110 kW through ([entry](ramp-followed-shares.md)).
- **A command must count from where a ramp has got to.** Otherwise [`cap lower` raises the machine](step-during-ramp.md).
- **A cap is only an upper bound.** No controller can smooth [a dip that is over before a cut can land](first-dip.md).
- **A difference that two managers may each report needs a version.** A successor [cannot guess](floors-counted-once.md) what its predecessor has told the root.

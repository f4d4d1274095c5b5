# A paused leader forgot which clock was wrong

**Found by** the test of limits across summer time, under stalls of 1 to 4 s. It failed four times.

**How it showed.** One root was dead, and another's clock was a day ahead. After a stall the nodes stayed under the limit in effect for as long as the test waited.

**Cause.** A root drops its verdict on the clocks if its wall clock moves against its steady one. It compared the wall clock of the moment with the steady one of its last step.
A leader that wakes answers managers before it steps, so a pause looked like a setting. After 3 to 4 s it had also heard no peer lately, and forgot the verdict. With two clocks left, every daily limit then held all day.

**Fix.** Both clocks are read as a step begins. A pause between those two readings still did it, so the steady clock is now read on both sides of the wall clock.

**Test.** `TestAPauseIsNotTakenForASettingOfTheOwnClock`, seen to fail at 3 and 3.5 s, and `TestAPauseAsAStepBeginsIsNotTakenForASettingOfTheOwnClock`.

**Wrong guess.** We first thought that the stall had to fall inside a step, and so was too rare to matter. Two more failures showed otherwise.

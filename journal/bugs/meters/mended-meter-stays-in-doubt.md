# A mended meter stayed in doubt

**Who found it.** An independent test of the fixes for meters, by a model.

**How it showed.** A meter read 8% low for 4 s. It was never believed again, and the nodes had 130 kW of 180.

**Cause.** The fix for a meter under its nodes compared it with a wrong meter beside other loads of `other_most`. At the fallback, a true meter reads just as that one would.

**Fix.** The comparison uses what the other loads were known to draw before the fault. A jump of the readings by more than those can rise also counts.

**Test.** `TestAMeterThatWasALittleLowIsBelievedAgain`, and `mended-meter-stays-in-doubt`.

**Cost.** A mend can still go unseen if it is smaller than `other_rise`. The log then says to restart the reader. A doubt that lapses would let a wrong meter pass the cap each time.

That comparison [pardoned broken meters](wrong-pardons.md), and was replaced.

# A cap was saved that did not fit floors that waited to rise

**Found by** the simulator, in seeds 30144861 and 30261299 of 0.5.0.

**How it showed.** A cap of 13,900 W was saved, although the floors that had been asked for came to 15,324 W.

**Cause.** A new cap may ignore a raise that the old cap had no room for either, or no cap could be set while that waits. But the rule compared the raise with the ceiling, which a named limit had lowered.
So a raise that fitted the cap, and waited only for the limit to end, was ignored too.

**Fix.** From format 6 on, it is compared with the limit that is being replaced. Both seeds play the same story up to that request, which is now refused.

**Test.** `TestACapMustFitRaisesThatWaitOnlyForANamedLimit`.

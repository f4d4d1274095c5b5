# A change of base halved a job's power

**Found by** an independent test of halls, by a model (`base-change-dips-high-job`). Raising a base from 80 to 180 kW cut a job from 190 to 100 kW for 2 s. A lowering did the same.

**Cause.** The hall had to give watts back as a loan before it got them as base, and the other way round.

**Fix.** One entry of the site passes them between the two. Each offer says what its loan counts from, so the hall has the same sum whichever base its own log has. No loan becomes base while the site is over its ceiling.

The first version brought `base-enforced-over-disobeying-hall` back: a lowering now needed no cut, so it was enforced before the sharing that followed it. It now waits until the hall has made that sharing's cuts, and then for the sensors.

**Cost.** A hall of 0.4.0 still dips.

**Test.** `TestSiteCallsNoLowerBaseEnforcedWhoseCutADeviceIgnores`, `TestAChangeOfBaseCutsNoNodeWhoseShareStays`, `TestABaseAndItsHallsLoanChangeTogether` and `TestNoLoanBecomesBaseWhileTheCapIsPassed`.

# Three sums left out devices that had been caught

**Found by** independent tests of 0.5.0, by models.

| Script | How it showed |
|---|---|
| `leaving-hall-drops-a-trials-reserve` | A hall left its site while stuck devices idled, and 247 kW was then drawn under 220 kW. 0.4.0 got this right |
| `join-enforced-over-a-trial` | A joining was called enforced with no room for such devices |
| `later-limit-enforced-over-a-trial` | So was a limit that starts later |

**Cause.** Each question about room added up floors, leases, overdraws and trials by hand. Trials came last, and were added only to the sums that a script had caught.

**Fix.** `state/maydraw.go` says what the machines under a limit may draw: now, after all cuts, and once waiting floors have risen. Each question compares its limit with one of the three. Entries before format 6 keep the old sums.
The headroom and the jobs' minimums still subtract the reserves themselves, since they ask what may be leased.

**Tests.** `TestALaterLimitWithNoRoomForAQuarantineWaitsUntilThatEnds`, those in `verify/sim/maydraw_test.go`, and the three scripts.

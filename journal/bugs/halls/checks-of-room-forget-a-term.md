# Five checks of room each forgot a term

**Found by** independent tests of halls, meters and recovery, by models. The last two rows came from a model that read the code.

| Script | What was accepted or enforced | The missing term |
|---|---|---|
| `floors-pass-one-feed` | Floors of 32 kW on a rack whose one feed carries 25 | `alone` |
| `later-limit-forgets-a-circuits-load` | A later limit of 51 kW, under which the rack had 53.6 | The circuit's load |
| `leaving-hall-lacks-room-for-its-meter` | A leaving, to a cap that the chillers then passed | The fallbacks |
| `accepted-loss-takes-a-cap-with-no-room` | A cap of 100 kW, under which the meter read 122 | `other_most`, which only the CLI's restore counted |
| `job-minimum-over-site-cap-accepted` | Minimums of 186 kW in a hall that can never have over 150 | The site |
| None | An import that gave a circuit more floors than a later limit allowed | The circuit's load |
| None | A machine went uncapped past a circuit's later limit | The circuit's load |

**Cause.** Each check had its own sum.

**Fix.** `state/room.go` gives the signed room under the cap, a circuit or a base, now or at the worst. The private sums are gone. A site also tells each hall the most that it could lend, which the hall logs when that moves by 0.5%.

**Cost.** More requests are refused. A site's message now has room for 9 coming limits, and had 10.

**Tests.** Those of `state/room_test.go`, `TestFloorsAndLimitsLeaveRoomForACircuitsLoad` and `TestAJobsMinimumIsRefusedIfItsSiteCouldNeverLendThat`. The simulator's `checkRoomAtWorst` judges each raise from the requests.

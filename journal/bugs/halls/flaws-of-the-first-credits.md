# Seven flaws of the first credits

**Found by** an independent test of the [credits](../../hall-credits.md), by a model, on real processes. None was released.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `credit-moves-before-the-sensors` | A load was enforced with 287 kW of 260, as another hall's devices ignored their cuts | A freed credit was no fall of a bound, so no sensor was asked | It is one now, and is freed only beside a summary as new as the ping |
| `old-halls-credit-is-freed-unheard` | The same figures, when a hall of 0.6.0 was cut off | Its last ping passed for an acknowledgement | It must go on borrowing for 1.8 s after the change, and its settings must leave the room |
| `upgraded-site-gives-a-cut-off-halls-room-away` | 270 kW of 260 | The first credit of a silent hall was zero, though it went by the old word | It is held at the fallbacks until the hall is heard |
| `rising-load-floors-a-ramped-hall` | A load sent a ramped hall to its floors for a minute, on a site with room | The hall did not ask for what it paid, and its ramp forgot the dip | It asks, and the ramp counts those watts as in transit |
| `halls-load-is-paid-twice` | 225 kW of 260 were used while a deep limit was saved | Both levels took the load off | The site lends what the hall pays |
| `site-lends-a-load-that-an-old-hall-cannot-pay` | 340 kW of 300, after that fix | The hall's silent nodes kept what it was to pay | Nothing is lent for a hall whose stuck watts pass its loan, or that runs 0.6.0 |
| `restored-site-refuses-halls-job-minimums` | A minimum was refused | A site that waits for `confirm` told of no room | It says that the room is unknown |

**Tests.** `TestAnUpgradedSiteHoldsWhatItsLastWordMayHavePromised`, and the last five of `sim/site_loads_test.go` with `TestAHallIsCreditedOnlyWithWhatFitsALaterLimitOfItsSite`.

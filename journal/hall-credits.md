# A hall's loads go through the ledger, as a credit

## The problem

Fifteen scripts passed a site's cap by way of a hall's loads. The site took those off its ceiling, and told each hall what it counted and what did not fit. That word moved watts, and nothing held it.
100,000 seeds had missed all this, since the site's checker added up no loads. With a checker that takes them from the requests, and seeds that draw them at both levels, 13 of 273 seeds failed.

## Options

Only the last was built. The others were judged against the promises and the scripts.

| Option | Why not |
|---|---|
| A hall pays its loads out of its base and loan, and reports them as floors at their fallbacks | It is the simplest. But bases would have to cover fallbacks, a hall that is cut off would lose all its loads from its base, and `node on` would be refused on a site with room to spare. A site's own meter would need a versioned flag anyway |
| A credit as large as the fallbacks | It seldom changes. But the margin is either wasted, or goes to the hall's nodes, which then pass the site's ceiling in every figure that the site shows |
| Changes of the base itself | Each one unsettles the hall, so a meter would starve `hall base` and leavings |
| **A credit that follows the reading** | It keeps what the manual says of bases and of the load `hall NAME` |

## The design

`state/credits.go` has the steps. The hall pays for whatever its credit does not cover, so a lost message is safe. The site raises a credit only into watts that nobody holds, after the sensors have shown the cuts. It frees one only by the hall's word on that version.
If the room above the bases is short, it goes first to halls that cannot be reached, then to loads that their halls cannot pay, and the rest in proportion.

Beside 0.6.0 the old word stands for the credit. An old hall is told its credit in those terms, and a new hall takes an old site's word as before.

## Costs

A rise comes off the hall's own nodes first, until the site has cut the loans. For that time it is counted twice. This is a simulated minute of two halls under 17.2 kW, with a new reading from 2.9 to 3.1 kW each second:

| Devices | Unused watts, before and after | The site's entries | The hall's |
|---|---|---|---|
| `ideal` | 15 and 20 | 300 and 512 | 297 and 519 |
| `bmc` | 57 and 136 | 263 and 405 | 308 and 434 |
| `gpu` | 70 and 151 | 255 and 422 | 304 and 430 |

Floors, caps and joinings were all enforced within 5 s beside that meter. So a credit falls at once, and is not held at its recent peak.

## Wrong guesses

- I first let the loads into every sum of the hall's spare watts, also the one that turns a lowered base into a loan. A load that then fell made the loan grow, with no offer. One seed of 1,547 showed it. Now no reading changes a loan, and what the base cannot pay comes off the loan.
- What a hall pays only because of a later limit was at first counted at the site too, for as long as that limit was saved. It is now `Paid`, and lent.
- Rounding left 1 W of a short room for a hall that could have paid it.
- The checker took five tries. What a hall may keep must be remembered for the time of a lowering, as bases, quarantines and links change.

# What may a reader take a reading to mean?

## The problem

The margin rests on each reading's time, and on its being a mean over that time. Independent tests broke the feed with scrapes, steady meters, hung meters, a server's clock, a low gain and raises.
The simulator had found none of that, since its meter was the reader's own model.

The seeds from 180.5 billion now draw meters that are built in other ways, and hold each saved ceiling against the true other loads for as long as nodes may keep it.

| Rules | Seeds | Break `feed` |
|---|---|---|
| Those of 0.6.0 | 500 | 88, and 4 more were drawn as invalid scenarios |
| The gate for readings alone | The same 500 | 37, all with overhead |
| With the losses added by the roots | Those, and 1,000 fresh ones | 0 |
| After each later change of the rules or the draws | 2,000 fresh ones, and 150 from 180 billion | 0 |

The first draw had an `other_rise` of 4 kW, and only 9 of 100 seeds failed: two rises hid most errors. It is now 1 or 3 kW.

## What it costs

Ten fresh days of `metered-day` were played in the simulator, under 0.6.0 and under the gate. All kept `feed`, and `margin_pct` was the same on each: from 2.42 to 6.84, with a mean of 4.83.
That meter is polled, gives true means and has no overhead, so none of the new terms applies to it. The days were not played on real processes.

The cost falls on a meter that includes the nodes and is scraped. While jobs swing, its load is often `other_most`. After a step of the nodes it is blind for some seconds longer, so the test of two readers takes 65 to 90 s, where it took 36.
Its readings also count as 1.5 s older. A rack's load was 4.09 kW in a test that wants under 4, until [its own swings](bugs/meters/rack-chases-its-own-swings.md) were dealt with.

## Choices

| Question | Option | Result |
|---|---|---|
| What did the nodes draw in a scrape? | Their lowest second | Not enough, on paper: a dip of 0.2 s shows a fifth of its depth in a second |
| | Less five times the energy that the seconds lack under their highest | Safe, but each rise of the load is a ramp of the nodes, which raised the load again. A second of silent nodes spoiled four readings |
| | **Less five times what they sag under straight lines** | A ramp costs nothing. It takes a meter's mean to be at least 0.2 s |
| When is a meter under its nodes? | Under their lowest second | A sound meter was doubted in dips of 1 s, and a test's load rose from 48 to 53 kW |
| | **Under that, less what the sensors blur** | Windows below zero catch what a quick swing hides |
| When is it mended? | Once it is above its nodes | The cut to the fallback brings that about, so the feed would pass the cap in every cycle |
| | Once it has gained 2% on the wrong meter | Rising loads pardoned it, and a small repair never showed |
| | Once it has gained more than the other loads can have risen | It trusted the broken meter for those loads, and counted time in readings |
| | **Once it has grown by a larger factor than the feed can have** | [The bound](bugs/meters/wrong-pardons.md). A smaller repair needs an operator |
| How is a reading from a half-failed sample kept out? | No load falls for 1.5 samples and 1 s | Loads settled up to 1.3 kW higher after a fault |
| | **The newest reading lowers no bound by more than its noise** | The next takes it back |
| Who adds the overhead? | The roots alone | Not built. A new reader would be refused by roots of 0.6.0, and every sum of loads would need a limit |
| | **The reader, and the roots for any raise since** | Only stored figures change |

## Wrong guesses

- **"A scrape is as old as its sample."** The meter's reading may have waited a whole sample for it.
- **"No sample lies in a server's future."** An exporter that dates its own may be ahead.
- **"The recovery test bounds the margin."** `TestEveryFaultEndsAtTheFallbackWithTheFeedHeld` wants the usual load 30 s after a fault. Under 0.6.0 that fails with five of six other seeds of the meter's noise, though the feed holds.

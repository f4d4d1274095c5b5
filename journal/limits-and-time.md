# How can a limit start by itself, when leases must not depend on wall clocks?

One operator lowered the cap for a utility's event, another set the daytime cap, and the event was cancelled without a word. The cap was one number
that belonged to whoever set it last, and nothing could happen at a time of day.

## One ceiling

The state works out a ceiling, the lowest of the cap and the limits less the loads, and `Headroom` takes it in place of the cap. A limit that starts is
thus an ordinary lowering: the entry that applies it fits the offers, and the ledger, managers and agents know nothing of it. A cap with `--ramp` is a limit
named `cap`, and on the way down the cap itself changes only on arrival, so every promise about the cap, and the ledger's record, stay true as written.

## The argument

1. The state holds a window: from just before the last time in the log, to that time plus 5 s, the longest `settle`, 1 s for clocks and 1 s for a commit. Whatever is in
   effect anywhere in the window counts now. The leader puts the time in its entries, at least once a second, and only while the schedule is in use.
2. No setting outlasts the renewal that the root last confirmed by 5 s, and no bound by a `settle` more. That is the cap's own promise.
3. The leader confirms no renewal while the clocks are more than 1 s past the log and a limit or fallback has come into reach meanwhile.

So every lease that is alive at a limit's start rests on a renewal that was confirmed after the limit was applied. Nobody has to be running at the start.

| Option | Why not |
|---|---|
| Apply the limit at its start, and let the cap's 5 s run | It is late by 5 s when the roots die then |
| Steps 1 and 2 alone | A leader whose disks have stalled renews leases and commits nothing. Without step 3, `TestALimitIsEnforcedByItsStartWhoeverFailsJustBefore` fails |
| Let the leader cut for a limit before that is committed | Two leaders can cut differently: one leaves (0, 100) and the next (50, 50), and the leases of both are alive. Argued, not built |
| Stop renewals whenever the log's time is old | Stalled disks would send the machine to its floors for a limit that is a month away |

## Whose time

Roots send their wall clocks in the hellos that they exchange anyway. With f of 2f + 1 possibly wrong, the true time lies between the (f + 1)-th highest and the
(f + 1)-th lowest reading: the median, if all are heard. Limits start by the later bound and end by the earlier.

The hard case is a dead leader and one wrong clock among three. Two readings a day apart are left, and the bounds alone would hold a daily limit for good. That is
safe and useless. Carrying the dead root's reading forward on a steady clock was rejected, since steady clocks may stop. Instead every root remembers which clock was
outvoted while all were heard, for as long as it hears that clock disagree. It is the minority, so the other is right. If no clock was outvoted, the wide bounds
stand, with a warning.

Go's time package prefers the machine's zoneinfo to the embedded one, so two roots could apply one entry differently. A daily limit therefore carries its zone's
offsets until 2100, copied when it is added. The price is that a change in the law needs the limit added again.

## Loads

A fallback is a limit that starts when the TTL ends, and is applied ahead like one. With a TTL of 5 s, no reading would then ever count, so a reading is believed for 10 s or its whole TTL, and
the promise for short TTLs is weaker. A silent meter counts for the higher of its fallback and its last reading, as silence frees no watts anywhere else either.

A ledger that is over its limit makes no raises, so a noisy meter might have starved the machine. It does not. The mean draw in the simulator, over 10 to 60 s of 9,600-node days,
with a load of 1% of the cap that is fixed, or drawn anew from 0 to 2% each second:

| devices | fixed | noisy |
|---|---|---|
| `ideal` | 23.46 MW | 23.48 MW |
| `inband` | 23.13 MW | 23.14 MW |
| `bmc` | 22.38 MW | 22.42 MW |

## The ramp

Slowing the ceiling's rise would not slow the draw: an idle machine has its whole headroom as spare watts. So the leader keeps an allowance that follows what is used down, and rises at the rate.

| Tried | Result |
|---|---|
| The allowance follows the sum of the wants, stuck watts included | After an outage of roots and managers, the first enclave to answer took the watts that the second still held: half the headroom in one jump. Enclaves that may be at their floors now count for nothing |
| The root alone watches for falls | On real processes, managers that woke from a pause of 3.2 s granted their old offers before they read the new: 160 to 380 kW in 20 ms. Under a ramp, a manager now gives up its offer after such a pause |
| A silent node's watts count as unused | First dropped, as no test could tell: the simulator's forgave dips of 0.2 s, and such watts are freed 0.2 s after the fall. On real processes, agents that woke after 2.7 or 3 s jumped back. A manager now reports each lease that runs out in silence, and the root takes it off the allowance |
| Under a ramp, managers keep no watts through dips | The steepest rise in 10 s went from 2.7 to 2.9 MW on `inband`, and from 5.0 to 4.9 MW on `bmc`. Dropped before it was committed |

## A ramp and a job's dips

Following the wants was not enough. A dip is over before a cut can land, or its watts go to other nodes, and either way the draw comes back at once, at every dip. The steepest rise in 10 s, in MW, where
the rate gives 0.33. Each cell has `ideal`, `inband` and `bmc`, in the simulator, from 12 s on, as means over a second:

| design | first minute of `halcyon-day` | one job that dips for 1.3 s in 9, scaled to 24 MW | mean draw in that minute's last seconds |
|---|---|---|---|
| the allowance follows the wants (58aec54) | 0.46, 1.25, 4.93 | 0.38, 1.07, 4.01 | 19.5, 19.5, 22.5 |
| every fall comes off it, and a node is held where it dipped to (c5fc9fb) | 0.01, 0.15, 0.77 | 0.31, 0.48, 0.59 | 13.5, 13.6, 14.8, and falling |
| **the same, but 5 s worth may pass to other nodes each second** | 0.30, 0.42, 1.24 | 0.35, 0.52, 0.80 | 17.5, 17.7, 18.5 |

The second is the tightest, but the ends of small jobs outran the rate, and a machine whose draw would have been level sank towards its floors. With 10 s worth passing, the draw was 1 to 2 MW higher
and the rises up to a half steeper.

Taking a dip off the allowance without holding the node would lower the level for all, and the job would dip as deep again. So what a node wants above its trough goes in the tier of peaks,
which is filled after all wants. That needed no new kind of share.

| wrong guess | what happened |
|---|---|
| Only a sensor's reading shows a fall | A job's nodes are cut once the first few have dipped, so the rest never read low, and a third of the dip stayed on the allowance. A want that falls counts too |
| Any fall of a twentieth of the range is a dip | A sensor with 2% error on a range of 300 W took a steady job from 90 to 81 kW in 18 s. The agent knows its sensor, and now says when the draw has fallen |
| A new job could start from a trough at its floor, which would end the dips of handing watts over | New jobs then take from each other. The rises on `small-day` were about the same, and a job of high priority would wait minutes |

A first dip on `bmc` still comes back whole: 1.3 s is over before the sensor and a cut have taken their 3 s. Only holding every job at its floor would prevent that.

## Details beyond the manual

- The history and `--if-revision` ignore plain readings. They count a new load, a new TTL or fallback, and an operator's reading with a `--reason`.
- A reading is `enforced` once the machine has made room for it and the sensors agree, and `replaced` if a lower one, or the load's removal, comes first. A change of the TTL or fallback is replaced only by another such change, or the removal.
- Readings may arrive out of order. For a minute after a reading is saved, an older one, by the senders' clocks, cannot lower the load, lengthen the TTL or lower the fallback. So a late 2 MW does not replace a newer 3 MW.

A token made with `--expires` stops working within about 2 s of that time, by the clocks of a majority of roots. While a root is down and the
others' clocks disagree, the later one counts. A leader that has not yet heard them answers such a token with 429.

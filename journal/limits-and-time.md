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
| It follows the sensors | Not built. A node that draws under its floor, or a job in a dip, would lower the level for all others, whose draw then falls too |
| A silent node's watts count as unused | First dropped, as no test could tell: the simulator's forgave dips of 0.2 s, and such watts are freed 0.2 s after the fall. On real processes, agents that woke after 2.7 or 3 s jumped back. A manager now reports each lease that runs out in silence, and the root takes it off the allowance |
| Under a ramp, managers keep no watts through dips | The steepest rise in 10 s went from 2.7 to 2.9 MW on `inband`, and from 5.0 to 4.9 MW on `bmc`. Dropped before it was committed |

The last row is the ramp's real limit. Those rises are the ends of a large job's dips, which are over before a cut can land. Only holding the job at the level of its dips for good would prevent them.
On `ideal` devices the steepest rise falls from 4.1 to 0.41 MW, where the rate gives 0.33 MW.

# What the seeds showed once they had real nodes

**Problem.** At fff128a, 84 of seeds 1 to 40,000 failed, five times the earlier rate. One broke a safety check, two `bills`, and the rest `reuse`. Each failure was replayed with
every node's demand, ideal, bound, want and reading printed once a second, and sorted by the node that had too much.

## Safety

| Seeds | Wrong | Cause | Change |
|---|---|---|---|
| Four, on trial commits | A part stayed uncapped, with no guard and no watchdog | A guard at its floor that was told to stop did so at once, on limits read up to 100 ms before. The part had lost its limit since | It reads every limit once more. An answer that was already under way does not count |
| 17628 | A running node's reboots were not in the ledger | Its type had no `boot`, and the cap no room for its highest setting, so the reserve waited for an operator. No watt was leased meanwhile | It is reserved when heard, as a stray's and a replacement's were. Its floor still waits for room |
| 8321 | A node was above its floor 0.2 s past its deadline | A write that had not landed put off the floor's. A new agent was let in, and never heard of it | No agent is let in while the floor's write is due |
| 61736 | A stray's reserve was under the floor that it had just announced | In a recovery, a late word from when it had a narrower range lowered the guess | The guess only rises until the recovery is over |
| 144729 | A sound node went down | After a raise, each of a stream of small cuts came before the last had landed. The guard knew only the newest, and stopped feeding | It counts the writes in between, as its parent does |
| 54642 | The floor was written over a live lease | A cut counted as overdue from when an earlier floor was sent, so the root cut another enclave for stuck watts | The wait begins again when the floor is taken |

Each seed is of its own day's commit. The first cause needs two faults within 100 ms, and showed only because each trial of the guard's sharing gave the seeds other events.
The first change for 17628 made two new mistakes, which the next 16,000 seeds with real nodes showed: a new node's floor went out with no room, and a lowered boot stayed reserved.

## Nodes made of parts

Seven in eight of the misses of `reuse` had a node of several parts. Three mistakes fed each other:

- A part with no flag looks held back whenever its sensor reads a little high. The guard passed that on as the node's *flag*, which a manager believes at once.
- A part that was held back wanted its highest limit. One that lacked 10 W took a third of a busy part's range, which was then held back too.
- The node's reading counted such a part at its highest limit, so it read as its bound for two or three sensor windows, while the manager's climb grew.

| Guard | Seeds with real nodes that broke `reuse` |
|---|---|
| As it was | 30 of 2,994 |
| A part climbs in steps, what it uses all the time goes before others' peaks, and the reading counts it at the limit that held it | 54 of 11,900 |
| **That, and the node has a flag only if every part has** | **16 of 11,900** |

Both trials also dropped an allowance of 1% for a part that draws under its limit while held back, which the drivers' `error` covers.
A manager already knows how to treat a sensor with no flag: it pays for margins on a few nodes, and doubts a single pinned reading.

The [benchmark](sharing-parts.md#by-demand-or-evenly) gains where demand lasts, and loses up to 1.4 points where it does not. Each cell is before, after:

| Phase | Apart: quick | slow | Together: quick | slow |
|---|---|---|---|---|
| 0.3 s | 9.1, 10.2 | 9.8, 11.2 | 3.7, 4.3 | 4.1, 4.8 |
| 1 s | 6.1, 5.7 | 9.2, 9.9 | 2.1, 2.1 | 4.1, 4.5 |
| 3 s | 3.0, 2.3 | 6.2, 6.1 | 1.1, 0.9 | 2.9, 2.9 |
| 10 s | 1.5, 1.0 | 3.5, 3.0 | 0.5, 0.2 | 1.1, 1.0 |
| 60 s | 1.3, 0.6 | 2.5, 1.9 | 0.1, 0.0 | 0.2, 0.2 |

When no watt is spare, a part now takes three steps to its fair share, where it took one.

Two more changes followed. A node with no flag had the guard's cushions and its manager's as well; leaving them to the manager took the misses from 20 to 7 in 11,900.
And a part whose sensor read as low as it may looked free at its limit for good, since the doubt was 1 + e and not 1 / (1 - e).

## The forecaster

| Wrong | Cause | Change |
|---|---|---|
| An idle node on a noisy sensor held 700 W, in about half of the misses with no real node | One stray pinned reading made the network leap, and each leap cost a `settle` | For 10 s after a leap that showed the same draw, the calm ceiling holds through a round trip of pinned readings |
| A pinned node never climbed | A foretold fall excused the climb with no end, and spare watts or its floor kept it above its level | The excuse lasts one round trip |
| A node with a floor just under its highest setting stayed there | Its part of the headroom was counted only up to its range, which a cushion dwarfed | It is counted whole |

Of 23 seeds that missed, 13 still did with whole cushions on every sensor, and 8 with the first change. A lower bound from a calm draw mended one more, and was left out.
Runs on 40 drawn devices that broke `reuse` fell from 4 of 440 to 2. The shapes went from 0.98 / 1.53 / 3.82 to 0.99 / 1.54 / 3.82, with other commits in between. The price is 14 lines.

## Bills on real processes

128 nodes ran about 60 jobs of 0.2 to 11 s under twelve drawn faults, on each named device in turn. In 30 of the 75 runs there were six more, among them a kill of all roots, and a kill and a pause of agents.
Of 4,479 records none was longer than its run. The worst of the 910 with 100 samples and no gap was 0.57% off beyond `bias`, and all 175 gaps were on agents that were killed or paused.
55 jobs ended before their start could be saved, so the lab gave up their notices, and they have no record.

## Wrong bills

Each was replayed with the node's true draw, its counted draw, its dates and its tallies printed side by side. Seeds marked * are of 0f6c267, and the others of ad915cd. 96279 and 102755 failed on both.

| Seeds | Wrong | Cause | Change |
|---|---|---|---|
| 96279, 23288*, 47061*, 73488* | 2 to 13% low | Between instant readings the draw was clipped to the bound, even where the reading itself was above it. One node was held high, one had lost a limit, and one timed a `settle` of 2 s on a fast clock | 9e2ec8f: such a reading counts as it is |
| 14359, 192501 | A gap of 0.1 s or less | A pause or a stuck sensor of about 5 s was timed by a clock that drifted 5%, so the jobs beside it were dated about 0.25 s off | 9e2ec8f: unread time goes at the pace that the readings showed |
| 66755, 91417* | Up to 12% high, beside a gap | The node was removed, or its agent killed, before it heard of a job that shared it. Its last tally had both jobs' energy | 89ed244: a tally that was left open counts up to the start of a job for which that agent sent none |
| 60572 | 17% low | A manager's clock stood for 1.7 s. It then gave two old times that agreed, which passed for a step of the roots' clocks | 9e2ec8f: a step back must last 2 s, and no tally is sent meanwhile |

96279 was first put down to `shimmer`, but its node drew a steady 2,670 W throughout the job. At 89ed244, none of seeds 1 to 27,000 has a wrong bill, and the ten that break `reuse` did so before.

The pace is wrong if the clock changes its rate during the pause, or if the sensor is a few percent slower than its sheet. Later grants mend that only as fast as a clock can drift.
Sharers are sought once for each tally, among at most 100,000 nodes of the book's jobs. A start that is saved later than that, or a tally that was closed before its agent heard of the sharer, still overcharges.

### Wrong bills that remain

| Seed | Wrong | Cause | Why it stays |
|---|---|---|---|
| 102755 | 4.7% high | The demand swings in step with a sensor that has no window. It read 2.9 kW for a mean of 2.35 | [No rule can mend it](stays.md#what-still-misses) |
| 80411 | 1.6% high | A root that aimed at nonsense raised a node for a few milliseconds between readings, many times a second. Every reading was throttled, so the demand was taken for 3,100 W. It was 1,230 W | Both demands give the same readings. A lower guess would undercharge a hungry node instead |
| 102664* | A node's stay is 1.4 s off the checker's, all of it shown as a gap | A removal takes the date of the last request saved. After an outage that was older than the date of the removal before, which the book does not go back past, and the checker does | Neither date is the removal's own. Its entry should carry that of its request |

Two more were traced on earlier commits, and have no seed:

- A root that catches up from a snapshot guesses an end from the last date that it saw. An end's notice may be dated earlier and saved later, so that record is too long until another root's replaces it.
- A node is removed from a job while two roots restart. The record of a root that missed part of its stay can win, with no gap shown.

## What still misses

At ad915cd, 77 of seeds 1 to 200,000 failed. 61736 and 144729 are mended above, and 53537 was the checker's mistake: it took a late word of shadow for news of a later restart.

Seven had a wrong bill. Five of those are mended, and [the rest are listed](#wrong-bills-that-remain) above.

These 67 broke `reuse`. Nearly half have nodes made of parts, and one in eight a node whose link stays bad. Such a node is given a share each time that it is heard, and holds it until the lease has run out.
In most of the rest, a network sets a free node too high while its draw keeps moving.

2439, 4097, 4346, 7036, 7263, 12102, 12959, 13339, 18125, 18898, 23541, 24016, 25455, 28344, 30244, 35644, 37559, 40466, 45184, 53253, 57262, 58172, 59793, 60282, 65599,
73782, 78541, 81125, 85682, 91118, 91874, 92536, 98224, 99658, 99737, 100508, 103591, 103842, 109010, 109251, 116622, 116974, 117129, 122035, 127708, 129999, 131149,
132521, 132539, 133557, 137439, 140299, 153491, 159802, 161383, 161938, 164393, 165677, 167093, 177254, 180345, 184996, 187977, 188724, 191367, 197093, 197282

So did 4 of the 3,000 from 1,000,000,000,000, whose numbers end in 266, 1264, 1981 and 2251. On 40 drawn devices, `arrays` with seed 11 and `loners` with seed 26 broke it.

## The same seeds again

At 0f6c267, after the mends to the guard and the recovery, 74 of the 200,000 failed, and none broke a safety check. Nine had a wrong bill. Six of those pass since 89ed244, and 102664, 102755 and 181687 still fail; the last is not traced.
These 65 broke `reuse`:

3947, 4097, 4764, 5208, 10611, 10768, 13339, 16167, 16202, 20407, 27773, 28051, 39572, 39712, 40466, 41789, 42447, 46977, 47498, 57262, 58846, 59336, 65599, 69565, 73782,
74710, 77097, 82667, 89134, 92089, 95383, 100444, 109251, 109732, 110491, 114423, 116974, 121604, 124453, 125823, 129574, 131149, 132168, 140299, 140999, 143873, 149541,
153491, 153969, 157191, 159802, 161938, 163524, 164393, 165677, 169342, 169615, 170267, 177254, 180345, 181324, 184996, 187873, 190020, 193279

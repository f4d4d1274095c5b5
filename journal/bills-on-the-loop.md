# What bills cost the leases' loop

**Problem.** A lowering takes 145 ms on a quiet cluster of 9,600 nodes. In a flood of job notices the worst took 1,200 ms, and profiles gave about 70% of the leader's loop to bills.
A first list of 8,200 jobs on 250,000 nodes took about 500 ms, where a model needed 17. The aims were 300 ms and 80 ms. This file has the removal of waste. [The book's desk](the-books-desk.md) has the redesign that followed.

## Trials on 0.5.0

These ran on nine cores of a shared EPYC, each three times in turn with the unchanged build.

| Lowering, ms: medians; worst | Small notices | Large ones |
|---|---|---|
| Unchanged | 387–529; 1,162 | 379–630; 1,203 |
| Turns of the bills bounded by the clock | 414–477; 685 | 251–267; 733 |
| No bills at all, which is the most that moving them could gain | 203–229; 382 | 157–206; 267 |

The first list took 476 to 548 ms, and 292 to 504 with no bills. The model keeps each node's job in an array, and a job as ranges. It read the list in 12 to 14 ms and applied it in 4, with no commits, shared nodes or bills.

## Floods

The plan was to move bills to a reader of the log, since even bounded turns left 700 ms. A profile came first, and showed that most of the 70% was waste.
One turn, meant to take 2 ms, took up to 780. It asked whether two scattered sets of nodes meet by building all that they share. And one start took nodes from some thirty wide jobs, each of which was then read node by node and filed anew.

`BenchmarkFlood` plays 6 s of each flood on one thread, and counts its CPU time. The host was a Xeon with a load of 85 to 130 on 32 cores. Each row adds to the one above, and has three runs in turn, in ms.

| Change | Small: notices; turns | Large: notices; turns | Large: worst notice; turn; entry of counts |
|---|---|---|---|
| Before | 1,534–1,774; 4,616–5,166 | 2,333–2,850; 5,912–6,632 | 48–58; 686–784; 58–66 |
| `Meets` stops at the first shared node | 1,591–1,711; 2,967–3,179 | 2,498–2,735; 870–939 | 50–65; 85–92; 50–58 |
| A job keeps its nodes as ranges | 1,536–1,816; 2,914–3,427 | 1,628–2,001; 828–958 | 32–41; 82–93; 41–58 |
| A run whose nodes stay is not filed anew | 729–1,035; 2,305–3,174 | 1,132–1,484; 747–934 | 23–28; 65–95; 41–52 |
| Sets of like size merge with no branches | 745–941; 2,357–2,941 | 1,007–1,264; 473–522 | 19–23; 41–51; 23–30 |
| A turn ends after 2 ms by the clock | 779–881; 1,562–1,614 | 1,072–1,152; 465–502 | 20–21; 5–7; 3–4 |

- The longest that the loop is held fell from about 750 ms to 21, and that is now the notice itself.
- The first four changes leave the final snapshot the same to the byte, so they need no new format.
- The last has a cost. In the small flood it does 40% less billing in those 6 s, so more records are saved with a gap and corrected later.
- Units of work had [failed once before](root-loop.md#long-work) in the same way. They stay, because the simulator has no stopwatch.

On real processes the host was too crowded to say much, with a load of 120 to 210. These are single runs of `crowd overload`, in this order.

| Lowering, ms: median; worst | Quiet | Small notices | Large ones | Lists |
|---|---|---|---|---|
| After | 183; 227 | 1,418; 1,713 | 464; 1,059 | 209; 521 |
| Before | 225; 359 | 917; 1,897 | 736; 2,469 | 187; 386 |
| After | 174; 237 | 795; 995 | 411; 674 | 186; 1,026 |

The leader took 1.3 to 1.9 times as many notices. Bills had 45% of its loop in the small flood and 40% in the large one, and the loop got less than half a core.

A named limit now also pauses other calls, as a lower cap does. It used to wait behind them. That was not timed.

## A first list

`BenchmarkFirstList` is the roots' part alone, in ms of CPU, with four runs in turn. Its ranges have seven nodes.

| Change | The leader reads it | Each root applies it | The same list again |
|---|---|---|---|
| Before | 34–48 | 132–193 | 44–56 |
| All the changes above | 39–45 | 164–190 | 43–51 |
| Only a range's first name is looked up | 33–40 | 152–184 | 40–44 |
| A record's hostlist comes from the scheduler's ranges | 33–41 | 132–168 | 39–52 |
| A range is found by arithmetic, in a few series of names | 23–34 | 107–159 | 26–42 |

I expected the third row to remove most of the reading. It gained a tenth: the first name of each range was the cache miss, and the other six had been nearly free.
Two more changes lie outside that benchmark. The screen for repeated fields went from 63 ms to 3, with a reader that builds no values. And parsing a hostlist takes a quarter less.

From the client to the answer, `BenchmarkLargestScheduler` went from 892, 945 and 732 ms to 518, 608 and 386, in turn, at a load of 55 to 77. One earlier pair, without the last row and the quicker parsing, showed no gain: 543 and 595.

**What is left.** A trace has 50 to 100 ms before the first part, and then twelve parts in series of about 25 ms each. No one thing has a fifth of a part. A root visits each node three times, and a node's 650 bytes put each first visit out of the cache.
Leaving one visit out ("Skip a list's look for room while no node is shared") gained 9 ms of 170, as the next then missed instead, and was reverted.
80 ms needs all of these: the nodes' jobs in an array by place, one parse in place of eight, one entry in place of twelve, and runs that are placed after the answer.

## Why bills stayed in `Apply` at first

A reader of the log needs facts to flow one way, and they did not.

- A list's dates are laid over the book's runs inside the entry (`state/timeline.go`), and the result can end a job or move its start. So which jobs run depends on the book.
- The book numbers the nodes, holds the clock that dates entries, and has the log of ceilings that limits' proofs read.
- Entries of formats 4 and 5 must keep their effects, so both ways would have to be kept.

The first step would be for a list to decide which jobs run from its own lines, and to pass its dates on as facts. That was not begun. For speed it could now gain at most the 45% above, in pieces of a few milliseconds.
The better reason is that a quarter of all bugs have been bills'.

## On idle cores

Three runs of `crowd overload`, in turn with 0.5.0, alone on 32 cores. Each cell has the runs' medians, and then each run's slowest lowering, in ms.

| Flood | 0.5.0 | 558a9a6d |
|---|---|---|
| None | 125–131; 150, 168, 130 | 124–130; 157, 149, 127 |
| Small notices | 383–406; 748, 489, 586 | 209–215; 359, 236, 248 |
| Large notices | 402–584; 848, 1,111, 917 | 173–187; 265, 214, 267 |
| Lists | 125–134; 394, 477, 377 | 129–132; 465, 325, 766 |

Notices now mostly meet the aim of 300 ms, and 1.4 to 2.4 times as many are saved. Lists are no better.

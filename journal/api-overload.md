# How much callers of the API may make a root do

**Problem.** The API counted calls, and only after parsing them. But a call's cost follows its bytes, its hostlist and the history, and a leader whose loop
stalls for 160 ms is deposed. The last column below shows what that allowed.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| What to charge a change | Measured time, or counted work | Counted work. It can be stated in the docs and refused before it is done, and it covers what followers and managers do |
| What to charge a read | The same | Measured time: a caller has one turn at a time, followed by a rest as long. Reads differ too much to count, and one that waits holds nothing up |
| The bucket | `rate.Limiter`, or one that may go into debt | Debt. With `rate.Limiter`, small calls starve a large one, and one larger than the burst never passes |
| A notice that names mostly unknown nodes | Refuse it, or leave them out before the log | Leave them out. A scheduler may have more nodes than the cap covers |
| A body of empty objects | A smaller body, or count values first | Count first, in one pass over the bytes. 250,000 nodes need the 8 MiB |
| Too many connections | Stop accepting, or close the oldest | Close the oldest of whoever has most. Otherwise idle connections keep out an operator, and the other roots |
| A lowering | Priority in one queue, or its own | Its own. Little work is ever past the queues, so little is ahead of it in the log |

The options not chosen were reasoned about, not built. A refusal is held for 0.2 s, since a client that retries at once would otherwise cost more refused than admitted.

## Measured

| Load | Elections | Floor drops | Root's peak, MB | Lowering: median, worst, ms | The same four for 32c9820 |
|---|---|---|---|---|---|
| none | 0 | 0 | 69 | 37, 42 | 0; 0; 56; 29, 34 |
| `empty-objects`: 8 MiB of `{}` | 0 | 0 | 95 | 40, 44 | 0; 0; 6,027; 45, 95 |
| `wide-notices`: 250,000 names, 100 a second | 0 | 0 | 82 | 38, 40 | 9; 595; 606; over 3,000 |
| `idle`: 8,000 connections with no token | 0 | 0 | 141 | 38, 86 | 1; 0; 453; 28, 233 |
| `handshakes`: 564 callers | 0 | 0 | 111 | 54, 63 | not run |
| `no-token`: 10,000 callers | 0 | 0 | 252 | 29, 39 | 0; 0; 201; 30, 34 |
| `history`: 40 readers while it is filled | 0 | 0 | 221 | 44, 53 | 0; 0; 4,188; 131, 199 |
| `wide-floors`: all floors, some nodes silent | 0 | 0 | 90 | 38, 44 | 3; 0; 442; 1,032, 1,064 |
| `pending`: floors of silent nodes | 0 | 0 | 92 | 41, 53 | not run |
| `moves` | 0 | 0 | 86 | 44, 50 | not run |
| `small-notices`: 6,000 callers | 0 | 0 | 397 | 78, 119 | 1; 0; 496; 554, 962 |
| `large-notices`: 4,800 scattered nodes each | 0 | 0 | 138 | 86, 105 | not run |
| `lists`: reconciliations of 19,600 jobs | 0 | 0 | 158 | 31, 58 | 1; 0; 308; 384, 566 |
| `reads`: 4,060 callers | 0 | 0 | 321 | 44, 48 | not run |
| `slow-readers`: 2,000 | 0 | 0 | 268 | 41, 59 | not run |
| `forwarded`: notices through a follower | 0 | 0 | 203 | 101, 118 | not run |
| `caps`: 40 tokens | 0 | 0 | 195 | 37, 42 | not run |
| `together`: all but `caps`, three runs | 0 | 0 | 435 to 535 | 57 to 59; **399**, 134 and 147 | 7; 7,808; 4,843; 184, over 3,000 |
| `together`, five later runs on 6391e00 | 0 | 0 | 463 to 514 | 36 to 54; 58, 113, 69, 52 and 83 | |

Method: `crowd overload --binary wattlease --for 8s` on 62f889b (6 s for 32c9820), on a virtual machine with 32 AMD EPYC cores and no other work, whose
host had other tenants. One run of each unless stated. Each load gets a new lab of 9,600 nodes, 5 roots and 20 managers on loopback, and its callers
call again as soon as they are answered. A lowering from 24 to 22 MW is timed twice a second, from a new client's start until "enforced", so a run
has about 13 of them. One that takes 3 s counts as that long.

**Two misses, both with every load at once** (about 32,000 callers). The five later runs, whose quiet medians were 24 to 38 ms, kept to every bound, though other work
shared the machine. The 399 ms was followed up in 15 more runs, traced, most with 12 to 20 cores taken by other work. One had a lowering of 415 ms, and another had an election.

| Traced lowering | Took, ms | Idle cores | Most that a root's thread ran; waited for a core, ms | The same for a manager |
|---|---|---|---|---|
| quiet | 30 | 16.5 | 4; 6 | 7; 8 |
| usual under `together` | 56 | 7.1 | 27; 38 | 5; 29 |
| the slowest | 415 | 1.0 | 56; 278 | 23; 159 |
| in a second cluster that had no callers, during the same run | 113 | 1.1 | 4; 71 | 11; 88 |

So the slowest lowering waited for cores: the leader's loop is at most a fifth busy, and a cluster with no callers became four times slower too.
The times are from `/proc/PID/task/*/schedstat`. A wrong guess was that the callers' system calls take more than their 12 cores.

## Why a busy machine hurt so much

That was where the search stopped at first. Go's execution trace of the leader, and timing each step of the client, then showed two waits of our own making.

- **The collector.** The flood made 500 MB of garbage a second, half in large answers and a quarter in handshakes, so the leader collected five times a second. Each collection
  waits several times for every thread, and with cores short those waits took up to 30 ms each. The loop's longest waits were inside the collector, up to 49 ms at a time. None was for the disk.
- **The handshake.** A token is shown only after it, so the operator's new connection queued behind all callers at its address. With the root held to 4 threads that was 60 to 200 ms of each lowering.

| Tried, 1 to 3 runs each | Lowering: median, ms | Stalls of the loop over 30 ms, a run | Peak, MB | |
|---|---|---|---|---|
| Nothing | 32 to 49 | 9 to 12 | 519 | |
| 8 threads, or 4, so that fewer must be waited for | 56, 167 | 7, 11 | 426 | The handshake allowance fell with them, which is how the second wait was found |
| `GOGC=300` | 37 | 3 | 1,084 | Past the bound, and worse for larger clusters |
| Hold each refused handshake for 0.2 s | 46 | 17 | 453 | On 4 threads the operator's was sometimes the one held: 350 ms |
| That, and an unused block of 200 MB | 34 | 5 | 807 | |
| Those, and large answers rest five times as long | 39 | 3 | 726 | Not kept: it would slow every reader of a large cluster |

Kept (73f7a82): a block of 128 MB, held only while the root allocates fast; a pass in the handshake, which gives operators an allowance of their own; and, now that
it cannot hurt them, held refusals and fewer handshakes for everyone else. That commit and its parent ran `together` alternately, with a load average of 33 to 78 on the 32 cores:

| | Runs | Elections | Lowering: median, 90th percentile, ms | Worst of each run, ms | Stalls over 60 ms | Peak, MB |
|---|---|---|---|---|---|---|
| Before | 8 | 1 | 45, 101 | 100, 108, 122, 145, 149, 232, **251**, **411** | 17 | 518 |
| After | 8 | 0 | 40, 65 | 42, 45, 62, 65, 87, 88, 127, 172 | 2 | 681 |
| Before, roots on 4 threads | 4 | 0 | 169, 244 | 192, 226, **329**, **409** | 18 | 529 |
| After, roots on 4 threads | 4 | 0 | 53, 111 | 129, 160, **255**, **430** | 9 | 666 |

Both misses that are left were the second lowering of their runs, as the 32,000 callers arrive at once.

## A queue of its own was not enough

With [records of jobs](job-records.md#under-a-flood-of-notices) and shared nodes, notices again delayed a lowering past its bound. It takes two commits and
several reads, and each found a queueful of notices ahead of it. On nodes with 32 jobs each, a notice also cost about four times what it was charged.

| Each row adds to the one before | Quiet median | `small-notices`: median, worst, ms; MB | `large-notices` |
|---|---|---|---|
| Before (58aec54) | 27 | 176, 456; 810 | 189, 295; 985 |
| A bounded book | 28 | 140, 266; 653 | 193, 245; 652 |
| Other calls pause for a lowering | 30 | 69, 99; 654 | 152, 222; 612 |
| Shared nodes are charged, and tallies paced | 39 | 102, 120; 720 | 166, 197; 224 |
| The result (b3ee919), twice, on a much busier host | 77 and 97 | 139, **376**; 655, and 174, 215; 667 | 172, 215; 209, and 126, 174; 227 |
| 58aec54, between those two | 92 | 348, 703; 648 | 317, 412; 519 |

These are single runs on 14 cores, which the callers shared, while other work filled the machine's other 18. The benchmark is meant for 32 idle ones.
A smaller queue would have shortened each wait too, but a burst of notices takes a commit for each queueful.

**`together` is not cured.** On those 14 cores its worst lowerings were 205 to 719 ms with these changes, against 431 before them and 606 with only the first. One run in five had an election.
In four of the five, 200,000 or more calls failed with no answer, against about 20,000 before; why was not found.
With the roots on 4 threads, they were 129 to 369 ms in five runs, with no election. The leader then has up to 3,400 goroutines waiting for a thread,
and one that the network wakes, as it does the loop, waits behind them. Three cures were tried on 4 threads, and none was kept:

| Tried | Worst of each run, ms | Runs with an election |
|---|---|---|
| Busy connections and ordinary calls wait until few goroutines do | 378, 196, 271, 610 | 1 of 4 |
| Four goroutines accept connections | 361, 530, 221 | 2 of 3 |
| Connections over an address's rate wait with no goroutine, the newest first | 326, 320, 271 | 2 of 3 |

The host was too busy to tell small gains from noise. Serving the API from a process of its own would let the kernel keep the loop apart; that was not built.

## What went wrong

| Commit | `together`: elections; worst lowering, ms | What was found |
|---|---|---|
| a600259 | 0; 464 | All changes shared one queue, so a raise waited seconds behind notices. An operator's node was charged like a job's, though it comes back through the log |
| f7d619c | 1 in two runs; 238, 248 | |
| 9ef1274 | 1 in two runs; 627, 832 | With `wide-floors` working, and a busier host. Managers repeat a step every 5 ms, and the leader logged every copy, so a slow loop got slower. Bursts were also too large |
| bf6f04d | 0 in three runs; 235, 275, 317 | `idle` alone gave 243. Closing a surplus connection waited for its reader, on the goroutine that accepts |

- Marking a cap as replaced copied the whole history, 7 MB, on every root's loop. The history now holds pointers.
- The benchmark first counted the leader's handover at shutdown as an election, and one version of `pending` never got its silent nodes registered.

## The longest list

One change is applied in one go, on the loop that sends heartbeats. The longest list costs it 37 ms at 9,600 nodes (`BenchmarkLongestList`).
These were sent to three roots of 250,000 nodes, in one process on a busy machine, each list replacing every job:

| Jobs; nodes named | The leader's stall, ms | Lists that caused an election | Now |
|---|---|---|---|
| 250,000; 250,000 | 405 to 589 | 4 of 4 | refused |
| 25,000; 250,000 | 133 to 205 | 1 of 4 | refused |
| 10,000; 250,000 | 111 to 173 | 0 of 6 | the limit |
| 50,000; 50,000 | 72 to 98 | 0 of 6 | the limit |

A list's nodes plus 5 for each job may come to 300,000. At most 50,000 jobs run, since even an empty list took 81 ms to end 250,000.
Applying a list in parts would lift the limit, but it would no longer be accepted or refused whole; that was not built.

## Left

- The longest list on 250,000 nodes stalls the loop for about as long as an election timeout, so its margin is thin. Over half of that time is looking up names.
- No load ran for longer than 20 s. On a root with 4 cores, the first second of every load together can delay a lowering by more than 200 ms.
- The live page and `curl` send no pass, so their new connections still queue.

## Details beyond the manual

No call reaches the loop that renews leases until it has passed these bounds, in this order. [The API](../docs/reference/api.md#limits) lists the sizes and rates for each token.

| What | Bound on each root | Past it |
|---|---|---|
| Open connections | 1,024 that have shown no token, and 2,048 that have. Other roots' are not counted | The oldest is closed, of the address or token that has most |
| TLS handshakes | For each core up to 8, 100 a second from one address and 300 from all. An operator's or admin's token has 20 a second of its own, which wait for no others | It waits up to 0.1 s, or is closed after 0.2 s |
| Bytes on a connection with no token | 24 KiB, then 256 KiB a second for each address | It waits up to 1 s, or is closed |
| Calls in progress | 128 MiB of requests and answers, each call counting 20 KiB more. One token or address gets half, and any has 128 KiB even then | 429 |
| Calls with no known token | 500 a second from one address, and 1,500 from all | 429 |
| Calls with a token | 4,000 a second for one, and 6,000 for all. Every 2 KiB of a request's first 64 counts as a call | 429 |
| Role, rate and body size | Checked before the body is read | 403, 429, 413 |
| JSON values and hostlists | Counted, and charged, before they are parsed or expanded | 400, 429 |
| Answers built for one caller: nodes, jobs, `why`, history, previews, backups | One at a time for each token, and one core in all. The history is sent 100 entries at a time | It waits |
| Changes on their way to the log | For each kind, 20,000 units of work or one larger change | It waits up to 5 s, then 429 |
| Changes that wait for nodes | 1,000, naming 4 times the cluster's nodes and 10,000 more | 409; a cap always passes. `node on` has half as much room again, and `node off` twice as much |
| The history | 20,000 changes or 16 MiB of their text | The oldest is dropped |

A root sees a token only after the TLS handshake, so a flood of handshakes could shut an operator out. A client may therefore list `wattlease-pass/HEX` among its TLS protocols (ALPN), as `wattlease` does.
`HEX` is the first 8 bytes of the token's SHA-256, and is sent in the clear. An eavesdropper can only recognise that token's connections and use up its 20 handshakes a second.

**A lowering goes first.** An operator's calls to `/v1/cap`, `/v1/revisions/N`, `/healthz` and `/v1/tokens/revoke` are counted apart from
all others, at 1,000 a second for each token, so no other call can use up their room. Each call's [own rate](../docs/reference/api.md#limits) holds too. A lowering also has its own queue to the log.
All other calls and changes pause until it is enforced, for at most 0.2 s and at most half of the time.

A denied change is in the history if its body is valid and under 4 KiB, and otherwise in the root's log. Both take 100 at once, then one a second.

A change's *work* is 40, plus 1 for every 4 bytes of its body, 2 for each JSON value, and 1 for each node that it names or takes from a job.
A notice's node counts 1 more for every 8 jobs that share the average node. One that an operator's change names counts 10, up to 150,000 in all. So a token may start 50 jobs of 4,000 nodes every second, or
change all 9,600 floors every 2 s. One change may overdraw a token's allowance. The token's next calls are then refused until the allowance has recovered.
For notices and for operators' other changes, all tokens together get 1.25 times one token's work.

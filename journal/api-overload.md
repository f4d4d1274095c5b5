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

Method: `crowd overload --binary wattlease --for 8s` on 62f889b (6 s for 32c9820), on a virtual machine with 32 AMD EPYC cores and no other work, whose
host had other tenants. One run of each unless stated. Each load gets a new lab of 9,600 nodes, 5 roots and 20 managers on loopback, and its callers
call again as soon as they are answered. A lowering from 24 to 22 MW is timed twice a second, from a new client's start until "enforced", so a run
has about 13 of them. One that takes 3 s counts as that long.

**One miss.** With every load at once, about 32,000 callers, the worst lowering in one run of three was 362 ms later than the quiet median, where the aim is 200 ms.
Its cause was not isolated; the callers share the cluster's cores, and in earlier runs the worst lowerings came as all loads began.

## What went wrong

| Commit | `together`: elections; worst lowering, ms | What was found |
|---|---|---|
| a600259 | 0; 464 | All changes shared one queue, so a raise waited seconds behind notices. An operator's node was charged like a job's, though it comes back through the log |
| f7d619c | 1 in two runs; 238, 248 | |
| 9ef1274 | 1 in two runs; 627, 832 | With `wide-floors` working, and a busier host. Managers repeat a step every 5 ms, and the leader logged every copy, so a slow loop got slower. Bursts were also too large |
| bf6f04d | 0 in three runs; 235, 275, 317 | `idle` alone gave 243. Closing a surplus connection waited for its reader, on the goroutine that accepts |

- Marking a cap as replaced copied the whole history, 7 MB, on every root's loop. The history now holds pointers.
- The benchmark first counted the leader's handover at shutdown as an election, and one version of `pending` never got its silent nodes registered.

## Left

- One change is applied in one go. The longest list costs each loop 37 ms at 9,600 nodes (`BenchmarkLongestList`), and 10,000 jobs on 250,000 nodes
  68 ms (`BenchmarkReconcile`). A list of 250,000 one-node jobs would by proportion take long enough to cause an election; it was not run.
- No load ran for longer than 20 s, or on a root with few cores.

# How do 10,000 circuits get meters and two feeds, without flooding the log?

## The problem

A load was a row of its own, with an entry of the log for each reading, and a cluster had at most 32. Racks have a PDU each, and many have two feeds, either of which carries only part of their limit.

## Options

| Option | Entries a second, for 10,000 | If the reader dies |
|---|---|---|
| The reader calls `circuit set` | One for each change, and each is a line of the history | Nothing falls back, and it overwrites the operator's limit |
| A load for each circuit | 10,000 | Each falls back |
| **One load with a table** | 1, which has only the lines that changed | All fall back together |

The first two were counted, and not built. The table is a field of a load, so its TTL, its early fallback, its retries, its role and its doubt after a recovery are the ones that loads had.
A change names the revision that it follows. If that is not the load's, as after a second reader or a restore, it is refused and the whole table follows. So no late retry can undo a newer line.

A lost feed is a limit in the line, and no load of "both less one". A raise of the circuit's own limit would otherwise raise what one feed is thought to carry.

## Noise

Each changed line makes the leader look at its circuit again. So a line rises at once to its need and a spare, which is a quarter of `other_rise` and half the meter's error. It falls only after 30 s in which it had two spares too many. The machine's load is [kept still](meter-swings.md#a-steady-ceiling) by the same code.
The first version looked at the peak of each 30 s in turn, which took up to a minute, and held on as long to the loose bounds of a meter's first readings. Stalled processes showed that.
In a test of 100 racks with 1% of noise, fewer than 100 lines change in ten minutes, which is 60,000 readings.

## A and B feeds

| Choice | Why |
|---|---|
| Any value under a threshold is a loss | Sites have a voltage, a power or a breaker's state, and seldom all |
| A feed that is unread for 2.5 s is lost | A PDU often dies with its feed. One lost datagram must not halve a rack |
| It is back after 10 s | A feed that comes and goes would move the nodes each time |
| Feeds are sent in each turn of 250 ms, apart from the circuits' draws | That answer is large, and must not delay a loss |
| The reader with fewer circuits in trouble takes over, after 3 s | Without the wait, the one that has not yet seen a loss would undo it |

## Measured

A lab on one crowded machine had a circuit for each node. Half the meters were Modbus and half SNMP v2c, each polled twice a sample. The cap was lowered ten times.

| Circuits | Readings a second | Reader | Leader | Entries in 72 s | `lower_ms`: median, worst |
|---|---|---|---|---|---|
| 2,000 | no reader | | 0.13 cores | 309 | 66, 141 |
| 2,000 | 2,000 | 0.17 cores, 160 MB | 0.14 cores | 607 | 48, 313 |
| 10,000 | 2,000 | 0.20 cores, 580 MB | 0.39 cores | 662 | 89, 125 |

The history had one line for the load. The machine's load average was near 190 on 32 cores, so the lowerings show no more than that the reader does not dominate them.

## A circuit's other loads are part of its draw

At first they only came off the ceiling. An independent test, by a model, found three results of that: `limit show` called a limit met with the PDU at 33 kW under 28, `--less 10% --of draw` cut 18%,
and floors were accepted that did not fit. Each line now has the load with no margin too, and the refusals count the load as the machine's do.

**Two histories that look alike.** A reader starts with no circuits in its file, and the roots have a silent table. In one history an operator has retired the last circuit. In the other the table is
another file's, whose reader has died. Removing it would then lift the limit of a rack that may have lost a feed. So the table stays, and the warning names `load remove`.

## What it does not do

Registers of one Modbus server share a connection, so a unit behind a gateway that never answers delays the others by a second each round. A lost feed is a warning and a line of the reader's log, and not of the history.

# How is the cap held at a meter that includes the nodes?

## The problem

A site is judged at its meter, and wattlease bounded only the nodes' settings. Other loads came from a script that each site had to write. The obvious script sends the
meter less the nodes' present draw. With a meter that is 3 s late, it swung a building between 213 and 359 kW under a limit of 300: each swing of a job came back as a swing of the other loads.

## Where the reader lives

| Option | For | Against |
|---|---|---|
| In the leader | No API call in the loop | Three protocols and their secrets in the process that holds the cap. A new leader would start with no readings |
| **A client that sends a load** | Loads already have a fallback that is in force on time, through failures | It must ask for the nodes' draw, and the roots' lead time adds to its margin |

The roots gained one read, `/v1/draw`. It gives each second by its age, so the reader's clock need agree with none. It uses the seconds that agents already sum for `power`.
The live series was no use: it adds up the newest readings, which are of different ages.

## Doubt is silence

A reader that doubts its meter sends nothing. So a frozen meter and a dead reader take one path, and give one warning. Sending the fallback would have been quicker by 3 to 6 s,
but a reader that had lost the meter would then overrule a second one that had not.

Two readers' figures differ by the meter's noise, so the ceiling would alternate if both sent. The one whose revision the load has goes on, and the other waits. That needs nothing in the roots.

**Two histories that look alike.** A meter shows the same value for a minute. In one the load is steady, and in the other the meter has frozen while the load climbs. The default takes a repeat for no news,
and `steady: true` is the operator's word for the first. The lab first set that for a meter with no error, and so hid its freezing.

## The margin

This section is of the first rule, which [broke under quick swings and was replaced](meter-swings.md).

A reading less the nodes' draw bounds the other loads. They can then rise by `other_rise` in each 20 s until a later cut has settled.
On `metered-day` one rise is 1.74% of the cap, the meter's error 1%, and the sum of the sensors' biases 0.15%. So no design that keeps the bound gets under about 2.9%, or 3.1% with the time under a lower cap.
The nodes' biases average out, and nothing learns them.

The days below were simulated, and the readings of each were then replayed through each rule. *Shortfall* is by how much the load was ever under what the other loads could have reached
11 s later, in percent of the cap. It is the worst case. No simulated day broke `feed`, since the feed reached 98% of the cap at most.

| Rule | Days | `margin_pct`: mean, worst | Shortfall |
|---|---|---|---|
| The lowest bound of all readings, against the lowest second of the draw, held for 5 s | 5 | 2.97, 3.13 | not measured; the load fell 0.17 under the true loads |
| The same with no hold | 5 | 2.39, 2.55 | the load fell 1.19 under the true loads |
| The same, held for 12 s | 5 | 3.58, 3.85 | 0.78 |
| The mean of 3 readings, with no hold | 5 | 2.80, 2.96 | not measured |
| The lowest of the newest 3, held for 4 s | 15 | 3.31, 3.74 | 1.82 |
| The median of the newest 3, held for 3 s | 15 | 3.75, 4.50 | 0 |
| **The lowest of the newest 3, held for 5 s** | 15 | 3.40, 3.87 | 0.24 |
| The same, with no cover for a dead reader | 15 | 3.06, 3.38 | 1.40 |

The first is the commit "Read meters, and keep the lowest bound of any reading".

**The target of 3.5% on every day is missed.** On ten days that no rule was tuned on, the margins are 2.08, 3.06, 3.36, 3.39, 3.44, 3.75, 3.76, 3.81, 3.88 and 4.01: a mean of 3.45.
Three of those days on real processes gave 3.19, 3.50 and 3.55. A fourth kept `feed` through a silent meter, garbage, zeros, and a killed and a paused reader.
All of these days break `reuse` for a few jobs on BMCs or GPUs, as the same days do with no meter.

The last row of the table would meet the target. But in a building whose nodes take every watt, a test broke the feed by 0.7% with a rule that lacked that cover: the other loads took one step that no reading had shown, the meter failed,
and they took the next 20 s later. On BMCs a reading is 4 s old, the roots need 3 s to miss a reader, and a lowering may take 11 s, so only the newest two readings or so are worth one rise and not two.
Quick devices have 5 s to spare, and pay nothing for that cover.

What each part gains alone:

| Part | Without it |
|---|---|
| The nodes' draw at the reading's own time | The swings above |
| The mean of the seconds that overlap, in place of their lowest | 0.4 more margin |
| Their lowest, once they differ by two rises | A job that halves the draw for 3 s took the load to half the true one, and the feed 4.7% over. It costs about 0.15 |
| A manager that waits 0.8 s longer for slow sensors | 4.14, 3.21, 5.63 and 4.28 on four days, against 2.91, 2.74, 3.01 and 3.04; see [the bug](bugs/bills/slow-sensors-seconds-unmeasured.md) |
| The lower quartile of older bounds | The load would go to the fallback whenever a hall missed a few seconds |
| `overhead` | The supplies' losses would count as other loads that jump with each job |

## Wrong guesses

- **"The lowest of many valid bounds is a valid bound."** It is, but a misdated reading is no valid bound, and the lowest picks it. Sensors that read every 2 s put the draw of one second off by up to 3.6% of the cap.
- **"A longer hold is safer."** Beyond 5 s it only cost margin. What stayed wrong was one old, low reading, which counted for 20 s.
- **"The simulated days will show what is unsafe."** Each of the three rules that were simulated kept `feed` on them. The faults were found in a model of 100 lines, whose nodes take a raise at once and a cut as late as they may.

## Reading

`gosnmp`, `simonvetter/modbus` and Prometheus's own client do the protocols. Each can give a wrong number with no error.

| Trap | Answer |
|---|---|
| A missing OID converts to 0 | The type is checked first |
| A register that is one off, or has its words swapped, is a huge or tiny float | It is refused as over twice the feed, or under 1 W. `meter check` shows a likely one to a person |
| A dead exporter's sample is served for 5 minutes, and `sum()` of it bears the present time | The reader asks for raw samples, dates them by the server's clock, counts the series, and adds them up itself |

The file's 29 variants of encoding and layout gave no misread: 16 read the same, and 13 were refused with their cause.

## The record of the feed

A utility bills the highest quarter hour. The pages of `power` are arrays in the archive, and cannot gain a field without a new form of every page and proof. The readings pass through the log anyway,
so the state sums them: 2,880 minutes and 38,400 quarter hours at most, of about 20 bytes each. They are dropped by count, since a wrong clock would empty a log that went by age.

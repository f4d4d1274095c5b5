# Devices that ignore their grants

## The problem

With 16 of 64 devices held at 3.1 kW under a cap of 140 kW, the bounds stayed at 154.6 kW for as long as we looked. The roots recorded the nodes and
stopped calling the cap enforced, but cut nobody. And a lowering was "enforced" as soon as the ledger fitted it, a second before any sensor could object.
Once a raise had followed, the history kept it so, although the draw had never been under it.

## Making room

An overdrawn node's range above its floor is *set aside*: it comes off the headroom of the cap and of each of its circuits, in the log. It is summed
with the floors, so takeovers, elections, moves and new circuits needed no code. Unlike a floor it refuses no request, since a cap must be lowerable whatever devices do.

| What the node is granted meanwhile (weighed on paper) | Outcome |
|---|---|
| Its share, as before | The same watts count twice, and the others are cut for nothing |
| Its highest setting, as that is counted anyway | Every reading obeys, so it is trusted after 10 s and passes the cap again |
| Its floor (chosen) | Nothing counts twice, and the readings test it. A device that obeys again keeps its job at the floor for 10 s |

The roster says so by a range that ends at the floor, which older managers follow too. The agent times the 10 s, as only it sees every reading.
A timer in the leader would begin anew at each election, and see one reading a second.

**One high reading is enough.** The earlier rule wanted a whole second of them, which a job that peaks for 100 ms of each second never gives. A reading
is high beyond the sensor's `error` and `bias` and 2% more. Aurora's caps bound an average, and a jump of demand passed them by up to 19% for 0.2 s, so a driver for such a device
must average its readings or state a larger `error`. A reading above twice the highest setting is a broken sensor's, and sets nothing aside.

| 64 nodes, real processes, one run each | `ideal` | `inband` | `bmc` |
|---|---|---|---|
| From the hold until the bounds fit | before the first look | 0.2 s | 1.8 s |
| From the release until the watts are back | 11.0 s | 11.2 s | 12.5 s |

## "Enforced"

A held device that draws no more than its grant cannot be told from a sound one until it is cut.

| Design | The lowering that finds it out | A sound lowering: `ideal`, `inband`, `bmc` |
|---|---|---|
| The ledger decides, with known overdraws counted (ea257fe) | "enforced after 18ms", exit 0, and never marked as replaced | 29 ms, 155 ms, 1.6 s |
| The change also waits for a `window` and a `sample` of the slowest sensor (chosen) | waits and names the nodes; "replaced" after a raise | 126 ms, 470 ms, 3.9 s |

The times are medians of five on 64 nodes, the first row's from the last release, which decides the same way. Only the word comes later: the cuts and the reuse of watts do not wait.
Two more were weighed on paper. Taking "enforced" back afterwards comes too late for a script that has seen exit 0. Committing the lower ledger late
needs no new state, but stops every raise meanwhile, at each rise of a meter too.

## Asking, instead of waiting

That wait had two faults. If the one report of a first high reading was lost, the next came up to 500 ms later, and the history kept "enforced". And on `ideal` it added about 175 ms to a
large machine's lowering, for a sensor that needs 50: 55 for the sample on any clock, 30 of slack, and up to 100 until the last enclave's next periodic summary.

Now offers carry a *poll*. The manager notes each device's clock, calls the node a `window` and a `sample` later, and answers at once when every node that it hears has sent a report from after
that. A lost report delays the answer. If any node departs, the answer counts only on the readings that name it, so it cannot overtake the overdraw.

| Design | A lost report | A lowering of 480 nodes on `ideal`: median of seven, real processes, a shared host |
|---|---|---|
| A timer, and a summary after it | "enforced" | 184 ms |
| A timer that is one renewal longer (on paper) | "enforced" if two are lost | 500 ms more |
| The poll, answered by ordinary renewals (on paper) | waits | up to 500 ms more |
| The poll, with calls (chosen) | waits | 78 ms, for a call, a report and a grant for each node |

Agents needed no change, as they have always answered calls. Under an older manager the timer still decides. A manager finishes one poll before it begins the next, or a stream of lowerings would starve them all.

What is left: a node that has just died delays the word by up to 750 ms. One that is unheard for that long is not waited for, and no enclave for longer than a lease. A meter's reading does not wait for the sensors.

## Wrong guesses

- "Departing, and drawing above its grant" was taken to mean an overdraw, as it does from an older agent. In a seed, a slow device that was merely behind with its
  writes was blamed in its agent's first 10 s. Reports now say `Overdrawn`, and `Untried` for an agent that cannot tell yet.
- A timer was thought to be enough of a wait. A manager that died just after its acknowledgement still counted as heard for 250 ms, which is longer than the
  wait on `ideal`. Each enclave must now have sent a summary after the wait.
- A circuit's limit was not looked at again after the wait. Seeds found floors that had been heard meanwhile.

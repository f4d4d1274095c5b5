# The guard

## The problem

Every promise rests on a device that falls to its floor by itself, and no capping interface has a limit that expires. Something has to write the floor in time, and something has to stand
behind that. The figures are from the model in `internal/node/guard/node_test.go`: a package and two GPUs, whose writes take 5 and 40 ms.

## When to write the floor

A term of 2.8 s on a clock 5% slow leaves 50 ms of the promised 3 s, and the drivers assume writes of 50 to 100 ms.

| Option | Floor in force, at worst over 200 phases | Verdict |
|---|---|---|
| Start at the deadline | 59 ms after it | Breaks the promise |
| Start one part's write ahead | Not built | A part may be in the middle of a read, or of a write of the guard's own. It would need a third phase, in which no call is begun |
| **Start two writes and 20 ms ahead, and call that the node's `write`** | 41 ms before it | Chosen. One number serves the fall and the data sheet. It limits a part's write to 240 ms |

The lead comes out of the margin for a 2 s cut. By calculation that margin is 200 ms, plus the 100 ms by which a slow device renews sooner, less the lead: 180 ms for RAPL, and 80 ms for NVML or an ACPI meter.
A renewal counts until the deadline itself, so a slower node dips for a moment and keeps its lease.

## How long a hung guard keeps a setting

The first answer was the watchdog's timeout, since the last feed comes before the deadline. That is wrong. Linux feeds a watchdog once more when its holder dies without disarming it, and the IPMI driver does
at a panic. A guard that is stopped between deciding on a feed and making it does the same. So whoever kills a hung guard, as systemd's own watchdog would, doubles the time.
We hung the guard at every 10 ms of a lease, and killed it just before the watchdog fired.

| Option | Down after the deadline: hung; then killed | Time to restart | Verdict |
|---|---|---|---|
| A timeout of 2 s | 1.86 s; **3.86 s** | 2 s | Watts are reused while the node draws them |
| A timeout of 1 s, declared as 2 s | 0.86 s; 1.86 s | 1 s | Sound, but any stall of 1 s resets a healthy node |
| Stop feeding one timeout before the deadline | Not built | | A guard that is 20 ms late with the floor resets its node |
| Keep the descriptor in systemd's store | Not built | | Holds only under systemd, and not for a panic |
| **2 s while the parts fit what is allowed 2 s ahead, and else 1 s** | 0.80 s; 1.80 s | 2 s | Chosen. A node that is being renewed has 2.3 s left, so it has the long timeout |

The bound allows for one such extra feed, and not for two in one hang. Three rules follow from it.

- A write with less than 2 s to run is neither raised into nor acknowledged until the short timeout is in force.
- Opening the watchdog feeds it, so a new guard opens it only once the floor has read back. Otherwise a loop of restarts keeps an uncapped node up.
- A cut that cannot be written is fed until the *old* grant's deadline, since the parent counts that grant until then. So the wait is for every deadline that passes unacknowledged, even if the node is heard.

Watchdogs are accepted from a list, and not refused from one: TCO counts its timeout twice, and nothing in sysfs says so. One with `nowayout` is refused, since the only way to stop a guard and keep the node up would be a second feeder.

## When the guard restarts

| Option | Verdict |
|---|---|
| The guard keeps the lease and its serial in a file, and the agent reconnects | Not built. It needs a write to a file with every renewal, and a rule for an agent that came and went in between |
| **The floor is written, and the agent begins a new run** | Chosen. An agent's restart was already safe, and it covers the change from shadow to enforcing. It costs the node its headroom for a `settle` or two |

Only the floor is saved, and before the agent hears of it. So a lower floor cannot be acknowledged and then be undone by the next guard.

## What we got wrong

- The guard was ready as soon as the floor had read back. A job could then draw the uncapped power for a `settle`. A test found it by another symptom: a raise of a locked part was acknowledged, since every part was still waiting for room and none had been written.
  That can still happen within a `settle` of a cut. The parts then hold less than was acknowledged, never more.
- A watchdog whose feeds failed was taken to fire. If it does not, nothing stands behind the guard, so the node is now held at its floor.

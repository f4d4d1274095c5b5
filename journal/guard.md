# A guard with no watchdog

## The problem

Every promise rests on a device that falls to its floor by itself, and no real limit expires. The guard of commit 0b43656 wrote the floor, and had a hardware watchdog reset the node whenever it could not.
That reset a node within 2 s of a lost GPU, or of a GPU's own reset, even at the floor. Few boards have a watchdog of 1 s, and no site would lose jobs that way.

The watchdog did two jobs, and each needed a successor.

| Case | Now |
|---|---|
| The guard or the kernel hangs | The node's parent must keep its last grant reserved. That is its [hold](holds.md) |
| The guard runs, and a part does not obey | See below. The agent is still heard, and takes it that a setting falls at its deadline, so a reservation for silent nodes does not cover this |

## A part that does not obey

| Option | Verdict |
|---|---|
| Count an unknown limit as infinite, as before | With no reset to end it, no other part could ever be raised, and the node would have no figure to report |
| Report a higher floor than was written | Not built. The floor is saved for the next guard, and the roots would see one that they never gave |
| **Count it at its peak, lower the other parts to make room, and put what is still too much into the reading** | Chosen. The agent already treats a reading above its setting as an overdraw. A node with a lost 700 W GPU stays at its 1.4 kW lease |

Our first version shared the budget afresh whenever a part failed. A part whose write had wrapped to 44 W drew little, was given a small share, took that, and the write was acknowledged.
The sum was right, but shares must stay still until a write has landed. A part now has a *share*, which failures do not move, and a *target*, which is lower while another is stuck.

One gap remains. A raise that is still waiting for another part to settle is acknowledged before it is written, so a locked part can then hold less than was acknowledged. It never holds more.

## Readings

The old guard fell silent when any sensor failed, and the agent then stopped waiting for readings: 4 kW was called enforced at 4.9 kW. A reading now has two figures.

| Figure | For | The rest of the node | A failed or silent sensor's part |
|---|---|---|---|
| `Draw` | Confirming cuts | At its worst | At its peak |
| `Counted` | Bills | Left out | Left out, and the reading says `Incomplete` |

Watts that move between parts could show in both parts' windows, so the old guard clipped the sum to the setting. That also hid several parts that were each a little over.
Now a raise waits one sample longer, and any difference between the windows, so that nothing needs clipping.

`go test ./internal/node/guard -bench 'Sharing/slow=true/together=false/2.6kW' -benchtime 1x` plays two packages and four GPUs for ten minutes, with the drivers' timings. Each part's demand is drawn anew about once in each phase.
The figures are the percentage of energy that the lease allowed and the parts wanted, but did not get. The model is deterministic.

| Phase | Even split | By demand, clipped (0b43656) | By demand, unclipped |
|---|---|---|---|
| 0.3 s | 9.4 | 11.1 | 11.3 |
| 1 s | 9.4 | 9.8 | 10.2 |
| 3 s | 9.7 | 6.2 | 6.6 |
| 10 s | 9.2 | 3.1 | 3.4 |
| 60 s | 9.3 | 2.0 | 2.1 |

Honest readings cost at most 0.4 points. Sharing by demand loses up to 1.9 points to an even split when demand changes about as fast as a part settles, and wins from 3 s on.

## Smaller choices

- **The floor's write starts two writes and 20 ms before the deadline,** since a part may be in the middle of another. The earlier guard measured 59 ms late when it started at the deadline.
- **No real-time priority.** `RT_GROUP_SCHED` can deny it to a service, and the old guard then only warned. With no watchdog to feed, lateness resets nothing, so the unit has `Nice=-20`. It has not been timed on a loaded node.
- **Original limits are saved once, on disk, before the first write.** Under `/run` they would be lost at a reboot, and firmware that keeps a limit would then have the floor saved as the original.
- **A new guard writes the floor, and needs a new run of the agent.** Keeping the lease would take a write to a file with every renewal.
- **The shell's tests run on virtual time,** over `net.Pipe`, in 0.2 s. Only the guests use the real socket.

## In guests

The guests' clocks count instructions, so a busy host changes nothing that they measure. They run Debian's Linux 6.1 over a module that stands in for the registers, whose draw obeys at once. A small program stood in for the agent here. With real agents in a cluster, stopped, killed or cut off, the floor came after 2.33 to 2.76 s in twelve trials.

| Fault | The floor came after |
|---|---|
| The agent is stopped or killed | 2.40 to 2.58 s |
| The guard is killed, and systemd restarts it | 0.84 to 0.92 s |
| The guard is stopped on purpose | 43 to 91 ms |

On a tree of files with eight GPUs and two packages, the guard took 1.2% of a core and 103 MB of locked memory, `device check` took 2.1 s, and `restore` 16 ms.

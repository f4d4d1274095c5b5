# Five scripts about energy failed while processes were stalled

**How it showed.** Every 1 to 3 s, a random three in ten of a script's processes stood still for 150 to 400 ms. All five failed so on 0.5.0. Each was then run twice on a crowded host: with the same stalls, and with the agent spared.

| Script | All stalled | Agent spared | Cause |
|---|---|---|---|
| `loss-drops-energy` | gaps of 0.35 s | right | An agent that stands still for over 250 ms reads no sensor. That is a gap, as documented, and the script allows 0.2 s |
| `job-suspended-at-a-crash-stays-a-gap` | 27.4 kJ for 28 | right, after the fix | Such a gap of 0.3 s, and [a bug](job-suspended-at-a-crash-stays-a-gap.md) that took 0.3 s or more with no gap |
| `energy-counted-twice` | 90% | 95% | A stalled agent leaves whole seconds unmeasured, and those go to another counter. The rest was not traced |
| `all-clocks-step` | right | right | Not seen again. It allows 0.7 s, which two stalls of the agent would take |
| `restore-drops-open-hour` | right | right | Not seen again |

**Left at first, and [fixed since](energy-counters.md).** A root's counter of energy runs for the time in which that root believes it leads, so a stall just before an election can count on no root. The script has nine elections in 45 s.
Counting only the seconds that a root has committed would be exact, but the counter would lag by up to 9 s and rise in steps. Bills and `power` do not use it.

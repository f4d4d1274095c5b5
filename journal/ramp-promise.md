# What can a ramp promise, and what keeps that through faults?

**Problem.** `ramp set` said that it bounded the draw. After a dip of 1 s on `bmc` the draw comes back at 35 times the rate, under settings that never
moved, so no controller could keep that. The settings are ours, but nothing checked them, and [the allowance](limits-and-time.md#the-ramp) followed wants and offers, not devices.

## The wording

The auditor was written first, with the length of its memory as a parameter: the sum may pass its highest of any earlier so many seconds only by the rate. The table has the
most by which the old code passed that, in percent of the nodes' ranges, in the simulator. The rate is a twelfth of the cap a minute; the drawn days also have a sixtieth and a quarter.

| Memory | `first-dip` | `small-day` on `bmc` | `collapse-bmc` | 180 drawn days of 192 nodes, with up to 30 faults |
|---|---|---|---|---|
| none | 2.2 | 9.6 | 31 | 50 |
| 3 s | 0 | 0.9 | 1.1 | 10.8 |
| 5 s | 0 | 0.6 | 0.6 | 9.7 |
| **10 s** | 0 | 0 | 0 | 0.4 |

With no memory every handover counts, since watts are cut from one node before another gets them. Keeping that would mean that a job of high priority waits minutes for watts
that the machine was already drawing. 5 s nearly holds, but no argument gives it: a handover on the slowest devices takes 4 s, and a manager that is cut off may use its last offer for 5 s more.
So the promise has 10 s. Its step of 2% covers the policy's rounding, which is 1.8% on a machine of one enclave; with less, a slow ramp would stall.

## Keeping it

The drawn days suggested that the old code kept this already. That was wrong: their faults are short. Faults of 20 s on a steady job of 128 nodes broke it. The worst of three devices, with the same measure:

| Fault | Before | Near the devices | And stuck watts earn no rise | **And shares fit the allowance** |
|---|---|---|---|---|
| Grants are lost | 10.1 | 1.5 | 0.6 | 0.5 |
| Offers are lost | 2.5 | 0.8 | 0.8 | 0.8 |
| Writes fail | 10.0 | 1.7 | 0.6 | 1.0 |
| Nodes are 1.5 s away | 10.5 | 1.5 | 1.7 | 1.7 |
| Managers are 1.2 s away | 4.1 | 4.3 | 4.3 | 0.5 |

In the first four, everybody is heard and nothing lands, so the allowance rose for 20 s and then landed at once. The old code had a case for each way of falling silent. Now managers
say how much of their holding is not known to be in a device, and the allowance stays within the step and 4 s worth of the highest known sum of the last 4 s, whatever the cause. The field is what is
missing, not what is there, so an older manager's zero means what it did before. The cases for silence stay, because they act in 2 s, and so keep the draw smoother than is promised.

In the last, the allowance was 3 kW and the offers 120 kW: a share includes its stuck watts whatever the budget, and the manager granted them again each time a node answered.

The ramp also runs 5% under its rate. A leader with a fast clock would otherwise be past the step within minutes.

| Wrong guess | What happened |
|---|---|
| The memory can start empty when the ramp is set | It was set during a handover, and the mean draw of `fast-swing` fell from 75% of the cap to 58% |
| Or when a leader is elected | One drawn day fell from 82% to 64%. Both now start from the offers |
| Stuck watts were what leaked with distant managers | Denying them a rise changed nothing there. It was kept for lost grants and failed writes |

The mean draw of the 180 days went from 71.5% of the cap to 71.1%.

## Elections and stopped clocks

A leader elected while watts passed between enclaves started from offers that lacked them, and the machine went from 254 to 158 kW. Starting from what is held would let fallen nodes jump back,
which is the worse error for a ramp. So each of the leader's entries has the allowance, and its successor starts from that. For its first second it counts the part that is in no offer as used, since it
has not heard who wants it.

With all roots' clocks stopped and all managers dead for 18 s, the nodes came back by 157 kW at once. The leader told a fall by its own clock, on which no time had passed. The devices know better, so
a successor now reports as fallen what its first offer has beyond the nodes' live settings, up to the ranges of those whose leases have ended. The leader rebalances before it confirms that summary.

## Still open

- Each new leader starts a new memory, so elections every few seconds during a long fault could keep it alive. This was argued, not seen.

## "NOT in force"

A falling ceiling takes a step each second, 8 s before it is due, so the ledger was over it for part of every second, and always on `bmc`. The status now compares with what is due.
Until then it gives the ledger's own figure as the ceiling, so the CLI, the page and the alerts agree without a new field. The cap takes the last step of its ramp only once the ledger fits, or when that is due.

## What a ramp costs

The steepest rise in 10 s, in MW, with `ramp set 2MW/min`, which gives 0.33. The figures are the simulator's, for the first minute of `halcyon-day`, seed 1. Its largest job first dips at 8 s.

| devices | no ramp, means over 1 s | the ramp, means over 1 s | the ramp, every 10 ms | mean draw without, and with |
|---|---|---|---|---|
| `ideal` | 3.8 | 0.30 | 1.0 | 23.6, 18.7 |
| `inband` | 3.8 | 0.42 | 1.5 | 23.4, 18.8 |
| `bmc` | 4.9 | 4.3 at the first dip, then 1.2 | 4.8, then 1.6 | 22.4, 19.3 |

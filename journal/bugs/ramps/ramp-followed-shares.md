# The ramp was jumped, and drained

**Found by** an independent test of the limits, and by `promisecheck`, both by models.

**How it showed.** Under `ramp set 60kW/min`, with these scripts in `faults/`:

| Script | What happened | Cause |
|---|---|---|
| `managers-return-jumps-ramp` | After an outage of 5 s, 120 kW came back at once | The root had ended the offers but still counted their watts, so the successor saw nothing to give up |
| `idle-floor-jumps-ramp` | Lowering idle nodes' floors gave others 115 kW at once | The whole difference was added to the allowance, drawn or not |
| `busy-site-jumps-ramp` | A rack that was let go rose by 110 kW | Any change, even of 1 W, restarted one timer that spared all falls |
| `high-job-drains-ramp` | An idle job cost others 100 kW for 100 s | Its want was a guess, and the allowance followed each enclave's share down |
| `meter-and-move-drain-ramp` | A split cost 80 kW | Any fall of the ceiling ended that timer |
| `election-and-move-drain-ramp` | A split cost 30 kW | A new leader began from the offers, which lack moving nodes |

**Fix.** The allowance follows what the whole machine wants and may have, at once, less the watts in transit. Those are amounts, where there was a timer: what
leaving or unheard nodes want, and the size of a change of floors. Managers keep the allowance for the next leader. The root takes an enclave off the ramp when its
lease ends. A lower floor adds only what was drawn. A new job takes a twentieth of its range from others until it draws that.

**What the new seeds then found.** A floor that changed during a takeover or a move was not followed, so a report now names its node's last floor. A takeover gave up
watts that were only on their way to other nodes. A sensor's late reading of a node's own cut passed for a dip. A meter's reading lifted the ledger's limit until the next
rebalance. A manager raised nodes on an offer that a new leader had confirmed but not yet cut. After a lapse, raises were drawn before the cuts that paid for them had settled.

**What failed.** Counting each fall in the wants of an unheard enclave as a transit added up without end when one node answered on and off. Counting what a leaving
node had, in place of what it wants, lost its watts when a deposed manager had cut it already. Holding a new job at its old setting left it no margin, so it seemed throttled.

**Tests.** `allowance_test.go`, the `ramp_test.go` of the manager and of the root, and the seeds from 2,000,000,000,000.

**Cost.** Under a ramp, a new job gets its share one reading later. After a large lapse, watts move only once the cuts have settled. Pages of lists are 45 bytes shorter.

**Open.** See [what the seeds still find](ramp-in-seeds.md).

# A lab run across machines

**Problem.** The promises are about instants, and machines share no clock. Wall clocks get stepped on purpose, labs lose power in
mid-run, and no machine may take commands from another.

## No coordinator

Placement and addresses are arithmetic on the scenario and the list of machines. Every lab resolves every event through the API, and
applies and records only the part of the target that it runs. If two labs disagree on who leads, the record still says what each did.
That is why the fault layer acts on receiving as well as sending: one end must be able to make a whole cut.

## One reference clock

| Option | Verdict |
|---|---|
| Wall clocks | Ruled out by the hour's step. One is read once, on one machine |
| Every pair probes, and a graph is solved | Not built. It would survive the reference's reboot, but that machine also plays the operators, whose requests would be lost anyway |
| All probe one machine (chosen) | Ten probes a second each; the fastest of every 3 s is kept, and partitions are bridged by a line |

The bound is half the kept round trip, plus 5 ppm of the longest gap, plus 200 ppm of any stretch before the first or after the last
kept probe. All other probes then check it, and widen it if a clock jumped. In 200 simulated runs with rates up to 100 ppm apart,
a lopsided path with milliseconds of jitter and a 20 s partition, the error never left a bound that stayed under 4 ms.

On loopback `clock_error_us` was 1,030 and 1,088, nearly all of it the 200 ppm at the two ends. Keeping a probe near each end would
shrink it; that was not tried.

## A lab's death needs no witness

Children die with their lab, so each start of a lab is a *life* with a directory and a clock fit of its own, and the merge writes the
gap between two lives as a `kill`. A reboot is no special case. The danger is that a lost part looks just like a dead machine, which
excuses promises. So the reference notes which lives it hears, and the merge refuses a part that is missing or ends too early. At
first that also caught a lab that died before it had written anything; probes now say whether the life is recording.

Pauses are not inferred from gaps in a lab's pulse: a starved lab looks the same while its children run. They are listed by whoever
made them.

A rejoining lab has new devices, at `min`, while the record still shows their old leases. It waits 3 s before it starts its agents.

## Checked on one machine

| Run | Result |
|---|---|
| `small-day` in 20 agent processes, on 3 loopback addresses | passed; `misplaced_pct` 0.40 |
| 640 nodes on 7 addresses, each life in a time namespace with a random offset of up to 64 hours: a machine paused for 4 s, a root's replaced, a node machine killed, then all roots' killed for 5 s, with 15 scenario events | passed; 0.2 s to merge and audit |

Stepped wall clocks and real differences in rate cannot be made on one machine, and were not part of these runs.

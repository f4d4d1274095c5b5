# Keeping the draw's past, and finding ended jobs

**Problem.** After a utility's call nothing could show that the site had complied: the draw was kept for ten minutes. An ended job could not be found without its id, and a month's bill did not add up to the meter.

## Where the draw comes from, and where it goes

All but the chosen one were weighed on paper.

| option | why not, or why |
|---|---|
| ask the agents, as [bills](one-author.md) do | exact, even through an outage. But seconds over a limit need a sum at each instant, and an answer has four for its whole span |
| each root writes the samples that it copies from the leader | a second way to catch up, to check and to back up, and roots that disagree |
| every sample in the log, and compliance worked out when asked | 34 million seconds to keep for 13 months, to answer for a few hours |
| **the leader sums its samples by minute and by limit, and the log adds up those sums** | chosen. Each hour's page takes a number from the jobs' records, so fetching, checksums and backups needed 90 lines |

An entry goes out every 5 s, or every second under a limit. A reader has the rest saved first. What a dead leader had not saved is unmeasured; no guess fills it.

Against the devices, on virtual time with 256 nodes (`TestTheDrawsPastAgreesWithTheDevices…`):

| | recorded | true |
|---|---|---|
| a minute with two limits and an election: mean, peak | 482.6, 550.4 kW | 483.5, 550.4 kW |
| a scheduled limit, through that election: mean | 449.5 kW, with 1 s unmeasured | 449.5 kW |
| a limit on a rack, at once: seconds over | 1.0 | 1.1 |

- **A limit for "now" starts in the past,** at the log's whole second. Its first second came out unmeasured, since those samples had been summed already. The recorder now keeps eight.
- **A machine that is held at its limit reads above it half of the time.** So a sample is over only if the settings, with what devices are known to overdraw, are over too. That alone was wrong: by hand, a rack that began to overdraw gave a peak 15% above the limit and no second over, since no device had been blamed yet. Only the sensors' error is now excused.
- **With 9,600 nodes one is always silent,** so "any node unmeasured" would be all the time. Silent nodes count by their share of the watts.
- Managers used to send each circuit's joules, and a kill of the leader lost a second's worth: `circuit-energy-lost` had 92.6% of the energy after nine kills. They now send watts to every root, and the leader sums them as it does the machine's.
- The machine's total is withheld for days that began before an upgrade. Stalled processes showed, in one run of 20, that a new cluster is upgraded too, if its leader has yet to hear one root.
- A total among the rows of `usage --csv` would double the sum of any program that adds them. Only `--month` has it.

## Sums of one second

That first design summed the newest readings, which differ in age, so [watts that had just moved were counted twice](bugs/operators/moving-watts-read-twice.md). A filter hid the worst of it, and could hide a true excess as well.

| option | why not, or why |
|---|---|
| managers integrate the readings that they get anyway | weighed on paper. A report gives one mean for all the time since the last, and a raise causes no report, so its watts would be spread back over up to 0.5 s |
| the leader asks about each second, as it does for bills | weighed on paper. An ask and a tally for each node and second, and 2,000 questions a second at 250,000 nodes |
| **each renewal has the node's mean draw in its last three whole seconds** | chosen. Agents already date their past for bills. It adds about 10 bytes to a renewal and 3 to other reports, and the manager only copies them |

A manager sums a second once all members have told of it, or 2 s after its end, and tells every root. A new leader goes on from the log's last second, so an election loses none. A hall passes its sums on to its site.

Under a limit of 450 kW, with a job that swings every 0.73 s, one that fills its dips, and an election (`TestAPeakCountsMovingWattsOnceThroughAnElection`):

| | newest readings, filtered | common seconds | the devices |
|---|---|---|---|
| peak | 449.5 kW, of an instant | 443.2 kW | 442.9 to 443.5 kW, over a second |
| energy | 4,688 kJ | 5,259 kJ | 5,258 kJ |
| over or unmeasured | 1 s | 0 | 0 |

On real processes `moving-watts-read-twice` gave 263.5 kW under its limit of 270, in two runs. A site's mean under 300 kW was 297.3 kW, where it had been 280.9 with a second lost (one run each).

- **A bill is not the node's draw.** It leaves out the rest of a real node, which has no sensor, so that is added.
- **A manager's sum can lack nodes.** After a restore, 8 nodes of 64 passed for the whole machine. Each sum now has its nodes' floors, and the floors that no sum has are unmeasured.
- **A moved node could be in two enclaves' sums.** So an agent tells a new manager of no second that it has told already, and a takeover leaves up to 3 s unmeasured.
- A hall's summary had no room for its seconds, so they have a message of their own.

**What it costs.** The record is 1 to 4 s behind, and a site's up to 6. An excess that is shorter than a second shows only in that second's mean. Agents of the last release are unmeasured, and so is an enclave's second whose datagram is lost.
Halls' seconds are as well aligned as their roots' clocks, and after a step of those they can be half a second apart. `status` and the live plot still sum the newest readings.

## Finding jobs

No index was built: it would need an upgrade of every file, and none helps with part of a name or with a hostlist. A search reads the days from the newest, on four cores, until it has enough.
Whole commands over 700,000 jobs, in seconds, three runs each (`BenchmarkLookingBack`):

| change | one user's | one node's |
|---|---|---|
| a record is decoded only if its bytes have the text; hostlists are compared by ranges | 0.59 to 0.97 | 2.37 to 2.50 |
| only the hostlist is decoded | 0.72 to 0.82 | 1.40 to 1.78 |
| the same, on a slower host | 0.85 to 1.37 | 1.73 to 1.92 |
| there, one turn of the API for the search, where each day had one and a rest as long | 0.39 to 0.41 | 0.80 to 0.85 |

Writing all 700,000 to a CSV file takes 21 to 28 s. That was left: it passes through JSON.

A record had 400 bytes of its hostlist, so a search by node would have missed scattered jobs with no word. It now has 4,000, and a job with more is listed as unsure.

## Busy nodes went unmeasured

The demo, with no fault, showed a fifth of each minute as unmeasured, while its jobs' bills were whole. The first guess was a crowded host, and the second that one late
reading spoilt a whole second. Counting both showed neither: most missing nodes had told of no second for up to 13 s. Seconds ride on renewals, and a node with steady
news never asks for one, since the grants that answer its news prolong the lease. The dating of its clock and its last counter went stale in the same way.

Sending the seconds with every report would have mended only the first. So any report is a renewal once there has been none for 750 ms. In 45 s of the demo,
the unmeasured time fell from 9.8 s to 1 s, one run each. The earlier tests had steady demand, and so no news.

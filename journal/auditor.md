# An auditor that can be believed

**Problem.** Every claim about the system rests on one program. It has to find 1 W for 1 µs among 8 million writes, raise no false
alarm on an honest run with 40 operators, and finish in seconds. It imports none of the protocol, and a test keeps it so.

## Sweeping

Each bound is turned into "this sum of changes is never above zero". The changes of one instant are netted before the sum is
looked at, so a cut and a raise with the same time stamp are no excess. A renewal nets to nothing and is never sorted.
One routine then serves the machine, the ledger, the floors and each enclave.

| made-up record (`BenchmarkDir`) | rows | time on 32 shared cores | peak memory, the record's maker included |
|---|---|---|---|
| `halcyon-day`, 198,000 ledger lines | 7.9 million | 1.2 s | 2.1 GB |
| `huge-day` | 41 million | 11 s | 8.5 GB |

Parsing and sorting were expected to be the cost. They were not the largest: on `huge-day` with 8 cores, reading took 3.6 s,
all the sweeps 3.2 s, and the scores 14.1 s. Working out demand only when it changes, and not at every write, brought the scores
to 9.4 s (3c30458; the table is from before). All rows are held in memory at 32 bytes each, which is what will break first.

## Bounds

A slow node goes on drawing a setting that has fallen, so the cap is a promise about each node's highest setting of the last `settle`.
The hardware could have written its bound into the record, but then the judge would believe the model that it is there to check, and
outside programs' records have only settings. So bounds are worked out from the rows, with a queue of fallen settings for each node,
and go through the same sweep. A test compares that with looking at every microsecond of random records, and others hold a raise exactly
at, and 1 µs before, the end of a cut's or a lapse's settling.

Owed watts are sampled every 100 ms, and a look-back such as `inband`'s 1.32 s is rounded down to whole samples. A shorter look-back can
only find more owed, so the rounding is against the controller.

`audit --watch` has no rows, and at one look a second it could not work out a bound that lasts 100 ms. There the device says what its
bound is and for how long that is sure to hold, and the watch counts it only if that outlasts both of its passes over the devices.

## Linearizability: three tries

| search | two refusals that each fit alone, but not in their order | 1,001 requests from 40 operators, one wrongly refused |
|---|---|---|
| a porcupine history for each refusal (7ab755a) | **missed** | under 0.1 s |
| one free porcupine search (8f38ee9) | not run | **stopped after 15 s**, at 850 MB |
| one order, built greedily and checked by porcupine (0b0db65) | found | 0.02 s |

The first was written to dodge the blow-up, and gave up the order between refusals as a small loss. But a short record slips
through it: one refusal shows that a pending change has happened, and a later one that it has not.
The free search looked fine on four real
runs of about 230 requests (0.15 to 0.37 s); it explodes only when it has to say no, which is when it is needed. The third uses
what the record gives. Revisions order the saved changes, and putting a refusal in the first state that explains it leaves the most
room for those after it. The price is that porcupine only checks that order against the clock; the model's rules are outside it.

The record does not show when an old floor stops being reserved, or whether an unanswered floor or move landed. The model keeps
a least and a most for each, and objects only to an answer that is wrong at both ends.

## A record that was cut off

A file that loses its tail at a line break still parses, and its nodes just seem to fall to their floors. No promise notices that
for 10 s. So `run.json` counts each file's lines. A short file can never pass, but a violation in what is left is still reported.

## Clock error

The obvious rule forgives an excess shorter than the error. It is wrong for sums: while watts pass from node to node, a skew of
200 µs makes one unbroken excess of 10 ms (`TestClockError`). So the sweep is run again with every rise delayed by the error, and only
what survives is certain. This forgives as many watts as are raised within one clock error, however long that goes on.

## Where the samples fall

Jobs in the scenarios start, end and change phase on a 10 ms grid, and so do samples counted from time zero. Each step is then
caught at its worst and charged for a whole 10 ms. One real `small-day` run (20 nodes a process), scored by a separate Python script:

| samples offset by | 0 ms | 5 ms | 9 ms |
|---|---|---|---|
| `misplaced_pct` | 0.390 | 0.345 | 0.313 |

The midpoint is nearer the true integral. The auditor keeps offset 0: it is the plain reading of the definition, and the least flattering.

## Checking the checker

- That script, which sorts nodes where the auditor then kept a histogram, gave 0.3895 and 1.8367 on two real runs. The auditor gave
  0.3882 and 1.8354; the script does not round demand to a watt.
- An equal split scores 8.22 and 8.29, the figures that the project started from.
- Each rule has a pair of records, one on its edge and one 1 W, 1 µs or one node past it. All passed at the first try, which proved
  little. Of 124 mutants of the checks, each with one comparison or `&&`/`||` flipped, 39 survived. More tests left 19, of which
  the 512-node limit and a floor not yet reserved got tests after that count. Going through the survivors also showed that a cut of some nodes from their
  manager was excusing every other job; it now excuses only theirs.
- Four real runs with 40 operators, moves and drawn faults raised no alarm.

## Details beyond the manual

| Case | Rule |
|---|---|
| A circuit's limit | It follows every rule that names the cap. A `set_limit` must show in the `limits_w` of its revision |
| Requests that overlap | A value is allowed from when it is sent until a later revision is done, and the highest cap allowed is in force. For settings and bounds, a later cap also takes over once its time to be met has passed |
| A floor or move that is never done | It must still show after 10 s without any fault |
| An `unknown` cap or limit | It counts from the revision that shows it, if any does |
| An `unknown` floor or move | It is allowed but not required, since no ledger line shows one. The ideal uses such a floor once a node has it |
| `follow_jobs` | The root's own moves are not recorded. So enclave sizes go unchecked, and a done move only has to have interrupted the node's stay in its old enclave |
| Unhealthy | A manager is cut, degraded or has a stopped clock, or none runs, or no majority of roots works. A root that restarts works once it has been up with a working majority, or with all the others while most disks are neither empty nor old, and if it kept its disk no sooner than a second after its start |
| A fault on nodes | It excuses the machine's sums and those nodes' jobs from `reuse` |
| A cut | It is a fault of its target. It is one of the other side too if it parts a root or a manager from some of the others but not all |
| Clock error | An excess that vanishes when every rise is put off by `clock_error_us` passes, and is listed under `within_clock_error` |

| Term | In the second rule |
|---|---|
| Owed | As above, but with the delays of the machine's slowest device, rounded up to 100 ms. The ideal is sampled every 10 ms, and is 0 before time zero. So a job that dips often is owed only its dips |
| Allowance | For a node 0.5%, plus its `error` and `bias`, plus 1% for each second of its delays: 0.55% on `ideal`, 2.02% on `inband`, 5.5% on `bmc`. The cap's or a circuit's is the mean over its nodes, weighted by `max`, as a share of that limit |
| A job's ideal | It is worked out with every limit lowered by its allowance, so a job that lives on the last crumbs is not promised them |
| A synchronous job | It counts as one node, with the sums of its nodes' ideals, bounds and ranges |
| Healthy | Each unbroken stretch is judged alone. A move is unhealthy for its nodes' jobs until it is done |

The watch can miss an excess between two looks, but reports none that did not happen. It leaves out a device at its floor if the node is off, not listed, or still being switched on or added. Bounds get 7 s to
follow each lowering. A look during which a change is saved is compared with no limit. Unless a promise broke, the watch exits 2 if at any look the roots
did not answer or had no cap, or the nodes were over a limit that may have been lowered unseen. So watch for more than 7 s to be sure of a standing excess.

A hang adds up to `reclaim_after`, and nodes that keep are left out. A lowering's 5 s begin once it has room for the grants of such nodes that a fault silences.

A raised floor counts against later requests once it is saved, but enters `floors_w` only when its watts are back from the enclaves.

# Reading the auditor, the simulator, the lab and the page

`internal/verify`, `cmd/simulate` and `internal/operator/web` were read whole by a model that had not written them. The auditor and the
simulator's checks were compared with the contract for scenarios and records, clause by clause.

## What could not be followed

| Where | What was hard | What was done |
|---|---|---|
| `sim` | Files named for moods (`mild`, `siege`, `plot`), and checks mixed with faults in one file | Files are grouped as `storm*`, `check*` and `play*`, and seven were split |
| `sim` | Private words: blow, limp on, siege, plot, scene, theme, menu, weather, roll call, tidy, books, stage | Each is named for what it does. Older entries here still say "siege" for a known race and "theme" for a mix |
| `audit` | Nothing said how its files fit together. `slack` was the clock error, `world` a replay's input, and `exceed` noted a violation | The package comment gives the three steps. Those are renamed, and five files are split |
| all | About 70 conditions of four terms, or `if` headers with a side effect | Named, or put on a line of their own |
| all | Written two or three times: the promises' figures, the slowest timings, a request in words, a percentile, a CPU profile, a big job, the check of `expect` | Each exists once |
| the page | `tables.js` and `change.js` had two jobs each; the map's keys and colours were one expression each | Split and spelled out |

The simulator's own heap and the auditor's parallel merge were left as they are: both are hot, and both say so. The simulator and the generator
each keep a few one-line draws, which take different streams.

The rewrites were compared with the code before them on 600 seeds with every message, 11 drawn scenarios, 7 scored ones and the baselines. All
output was the same to the byte.

## Where a judge was looser than the contract

| Fault | Fix |
|---|---|
| `wattlease audit` ignored `expect`. Only the lab checked it, so the JSON said `ok`, and a run across machines passed its audit | The auditor checks it, and the lab, the simulator and the report ask the auditor |
| A circuit's limit could be saved under the old floor of a cut-off node, whose lower floor was saved but not done | A floor that a node has throughout a request counts as reserved |
| In a seed, floors that were found raised the allowed ceiling for the rest of the run | They do so for the time of a lowering |

One fault went the other way. An interrupted lab stopped its pulse about 250 ms before its agents, so the merge dated their kill too early and the
audit broke `floor_on_cutoff` falsely. The pulse now outlasts them.

Two gaps stay, as the record cannot close them: no ledger line shows an `unknown` floor or move, and with `follow_jobs` the root's own moves are not recorded.

## Checks that had become looser

These are from [the check of circuits](promise-check-circuits.md#changes-to-older-tests).

| Change | Verdict |
|---|---|
| 24 W unused for each part of a full circuit | No ground: 64,000 seeds with circuits pass without it. Removed |
| An old cap stays in force while its successor is pending | Kept. It is the contract's rule for the ledger, and settings still have 5 s |
| No seed has a leader that hears no agent while one changes its port | That node does fall to its floor, which the contract excuses and the docs state. A script now checks that no other node suffers, and that it is served afterwards |
| Nodes that dip apart may be misled for 2% of the time | Kept. It bounds a policy's guess, which the contract judges only by scores |
| Some seeds draw a half failure or a schedule in place of another storm | Kept. No check changed |

## The seeds' allowance for sensors

Seeds allow *doubt*, twice the sensors' error and bias over all nodes, where the contract allows nothing. Taking it away was tried on the seeds of d8f117e:

| Doubt taken from | Seeds that fail |
|---|---|
| each node's limit, on all devices | 4 of 10,000 |
| each node's limit, but for that node's own | 1 of 10,000 |
| each node's limit, where no device is slow and no error is over 1% | 5 of 80,000 (10021, 18171, 22043, 38927, 63612) |
| those, and the sum too where no error is over 1% | 20 of 3,000 |

In the third row a node stays 8 to 15% of its range under its ideal. A job of that one node would break `reuse`. The likely cause is that on a machine of a few nodes,
one at the water level pays for the margins of all the others. A scenario has at least 64 nodes, so the allowance stays, and the auditor gives none.

That suggested a scenario which no drawn day has: a steady high-priority job on all but 8 nodes, and a low-priority one alone at the water level. At 1f27e9c it
holds on `inband` up to 9,600 nodes and on 256 `ideal` ones. On 2,048 `ideal` nodes it breaks `reuse`, as it does in 32c9820: each satisfied enclave is offered
0.8 W a node above its wants, and the small job stays 260 W a node under its ideal. cf47080 mends that case. At that commit the job
still breaks `reuse` if the large one has a `noise` of 0.02, and on 9,600 `ideal` nodes even with none.

## The page in a browser

Every feature was used in Chromium at 360 and 1,400 px, on real clusters of 1,920 and 9,600 nodes, with a silent meter, paused agents and a killed leader.
Markup in jobs' names, users, accounts and reasons stayed text. The tests had passed throughout, but the screenshots showed these:

| Seen | Now |
|---|---|
| On a phone the history had one word to a line, and usage lost its last column | A row takes two lines |
| The limit that bound was below the loads, scrolled out of sight with no sign of more | It is first, and a list that goes on has a shade |
| A rising cap read "3.5 MW, leaving, now at 3.68 MW, over" | It shows its present value, "ramping up" |
| The history had no period, and Health no versions | Both are there |
| One long job name filled the preview | Tables cut names at 40 characters |
| Nothing said how to undo a choice on the map | Emptying the field does, and the map says so |

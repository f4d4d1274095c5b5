# A manual that can be read

## The problem

Each fix had added a sentence to `docs/`, which had reached 54,500 words on 31 pages in one folder. The usual case was hard to find: recovery was spread over several pages, and the steps of a pilot lay between rules for guards of 0.4.0.
Three lists were kept by hand, and the API's had drifted. It gave readings of loads a twelfth of their true allowance of work, and lacked the fields `no_loan`, `gone` and `elsewhere`.

## Options

| Option | Result |
|---|---|
| Trim each page sentence by sentence | Not tried again. Earlier trims had made the text short for its content, and too compressed to read once |
| Move the rare cases to a reference | It meets the count for the manual, and removes nothing. Used only for tables that people look things up in: keys of files, exit codes, metrics and the rules of bills |
| Write each page again from the usual case, and let messages and `--help` carry the rest | Chosen |
| Render the reference wholly from OpenAPI | Not built. Every field of every answer would be many times longer than the old page, and `/openapi.json` already serves that. The list has only paths, purposes, inputs and roles |

## What came of it

These are counts by `wc -w`, which also counts the bars of tables.

| Part | Before | After |
|---|---|---|
| The operator's pages | 30,400 | 15,500 |
| Reference | 9,200 | 13,300, of which 3,000 are generated |
| Developers' guide | 13,500 | 8,600 |

The reference grew, since it took the operator's tables, and a generated list has one row for each code where the old one grouped them. The promises kept their wording, and gained those that had stood on the pages for limits and meters.

What went: measured figures outside `performance.md`, lists of refusals whose messages say what to do, options that `--help` lists, the inner rules of the guard's sensors and of the roots' caches, and notes on old releases, which are in the changelog.

## What went wrong

The first rewrite had 14,800 words for operators, and had lost behaviour that users rely on, such as when a hall's leaving is enforced. The fault scripts showed it: about 190 of their comments cite the sentence that makes their case a bug.
Reading those against the new pages brought back about 700 words. The comments still quote the wording of their day.

Two words could not be given one meaning without changing what programs see. `ticket` is a hall's secret, and also the value of a warning's severity. `hold` is a node's setting, and also the command `device hold`.
A root's ticket is now just "a file in memory" in the manual, but keeps its name in the code and in one log line.

## The generated lists

A warning's meaning stands in its declaration, a cause's in `api.Causes`, and a call's in its summary. Three tests compare the pages with those, and `go generate ./internal/operator/apiserver` runs the same tests with a flag that writes the pages.
A separate program would have needed a running root to get the schema, which the tests' cluster already provides.

## A newcomer's trial

A model that had not seen the project followed the README and the tutorial word for word, and then `plan`, six roots, a second reader, `device adopt` and `device restore` without systemd. The host had 4 to 11 times as many busy threads as cores.

| What stopped or puzzled it | What came of that |
|---|---|
| The README's `demo` broke `reuse` in both runs, at loads of 190 and 350 on 32 cores. The other promises held | Taken for starvation, and not traced. It was never seen to pass in this trial |
| `limit show` straight after `limit add` said `met no` | The tutorial waits, and past.md says why |
| `job list` filled several screens, and "settings" were shown while nothing was written | The tutorial |
| `root_slow` on two of three new clusters of four or six roots | Not traced; it had gone a minute later |
| Watched nodes on BMCs "wanted" less than they drew | Open. Their wants are forecasts, which the draw does not bound |
| Retired nodes were said to stay at their floors | [Fixed](bugs/operators/retired-nodes-said-to-be-at-floors.md) |

`TestMapOfAHundredThousandNodes` gave up waiting for its browser at a load of about 800, and passed in 13 s on cores that were less crowded. Its package had failed at a load of 350 too.
Every command of the tutorial's pilot worked as written.

### The newest features together

One site ran from 04:48 to 06:00, with three halls of 64 nodes: `bmc` devices under `reclaim_after`, `gpu` devices that `keep`, and mock BMCs behind a meter. The site and two halls began on 0.5.0.
A script read the devices and the mock ten times a second. Commands were given in spells from 04:49 to 05:20 and from 05:40 to 05:42, about 33 minutes with the pauses between them. The managers stayed at the build of 04:46, so the last controller was not tried.

| Feature | In use | Met with |
|---|---|---|
| BMCs and their planner | From 04:49 | A circuit, lockstep, ramps, takeovers, a restore, and eight faults of the mock |
| `hall minimum` | From 04:50 | A hall of 0.5.0, limits, ramps, and minimums that pass the cap |
| The band of 2% | From 04:51 on `bmc`, and 05:00 on `gpu` | Held devices, ramps and upgrades. Only sums of 16 nodes were read, so no single node's stay was checked |
| A hall's load that does not fit | 04:54 to 04:56, 05:40 to 05:42 | A stuck BMC, a silent one, and a paused site |
| `restore --rehearse` | 04:56 to 04:59, 05:41 to 05:42 | Killed leaders, and a paused true hall |
| `job clear` | 04:56, 04:58, 05:19, 05:41 | Rehearsals, and restores with `jobs.db`, one from a backup of 0.5.0 |
| A hall that waits to rejoin | 04:57 to 04:58, 05:19 to 05:20 | Restores, and a forced leaving that the site did not hear. No leader changed |

The sums that were read showed no way past a cap. The bugs were a [silent BMC that wore the others](bugs/ramps/silent-bmc-wears-the-rest.md), and three wrong answers: previews knew neither [a hall's loads](bugs/halls/hall-load-unseen-by-previews.md) nor [its minimum](bugs/halls/hall-minimum-unseen-by-job-check.md), and [a note understated a ramp's jump](bugs/ramps/hasty-ramp-note-omits-the-lead.md).
The first took 18 variants to repeat. We blamed the site, the hall's own ramp and a stuck device before we tried the silent one.

These were seen, and have no script:

- While a hall's load does not fit above the bases, its site says `NOT in force`, though the devices fit. It goes on counting the whole base.
- A hall with a minimum gave up 12 kW while the site's ceiling fell, since it was the quickest to cut. With a ramp of its own it gave up 28 kW, and was whole again only after a minute.
- After many faults had spent their writes, 32 BMCs took 20 s to follow a rise, while 24 kW that another hall had given up lay idle.
- In a stall of the host, a takeover during a site's ramp sent all the BMCs to their floors for 7 s. Two tries with a killed or a paused manager did not repeat that.
- The preview of `hall minimum` does not say which halls would lose.

### Finding a rule in the code

Given `internal/README.md`, the same model looked for why a stuck device in a leaving hall cannot pass the site's cap. It had read the manual, and no source.
It took two searches and under a minute. `state/leaving.go` and `state/maydraw.go` have the answer, and `borrower.go` the call; three other files were opened in vain. The files' names led there, and the README did not: it named none of them, and its "stuck" means silent.
It now has a table of questions and files, and the words *distrusted* and *tie*.

### What the shorter manual had lost

The list of promises and 0.5.0's pages for operators were read against the new pages; its reference was compared by deleted phrases, and its pages for developers mostly by names. No promise in promises.md was lost.
About 50 smaller things that a program could rely on were put back: refusals, bounds such as when the energy counters reset, and exceptions whose loss had promised too much, such as events that a dying leader leaves out.

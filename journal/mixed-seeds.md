# Seeds in which features meet

## The problem

A seed's number picked one subject: a site, or changes of roots, or a device that disobeys. So no seed changed the roots of a site, and none had a device on trial in a node or a hall that was leaving.
Most recent ways past the cap needed two features at once, and were found by hand.

## The options

| Option | Outcome |
|---|---|
| More ranges, one for each pair | Not built. Twelve features have 66 pairs |
| Draw the features in every seed | Not built. Each pinned seed would tell another story, and no longer show its bug |
| One stream of random numbers for all features | Not built. A new feature would then change every mixed seed |
| **A new range, a table of features, and a stream for each that follows from its name** | Chosen |

A mixed seed plays the usual storm of a cluster or a site. Beside it, each feature that it drew shapes the cluster, and has one to four events in the same 12 s, mostly on one node that all features share.
Ten seeds from five other ranges printed the same traces before and after the change. A test holds that every two features meet within 1,000 seeds. CI plays the first 24.

## What the sweeps found

All failures but one were of `reuse`, and each of those that was traced showed a step that the simulated operator lacked.

| Seeds | Failed | Why | Change |
|---|---|---|---|
| 300 | 30 | A mended device had no room to be tested, so its range stayed reserved and a change waited. Or a job's maximum kept a site's nodes under the highest settings by which it is judged | A feature has a step after the faults. It demands that trials end as the manual says, and it ends such jobs in halls |
| 500 | 1 | A removed node's agent goes on showing the trial of its last grant | The roots' record decides for such a node |
| 1,500 | 0 | | |
| At least 1,700 more | 2 | A machine was replaced while it disobeyed, and its range stays set aside until `node off` | The operator says that, as in the seeds with holds |
| 700, with quarantines and even numbers of roots | 1 | See below | Fixed |

Seed 100000000207 broke `cap` in the site's ledger, though not in the settings or bounds. A recovering site lowered a hall's base from 2,689 to 2,400 W, and went on reserving the old one.
The hall then followed it, and the site counted all that the hall had above the *new* base as a loan. So 289 W counted twice, and the ledger held 8,744 W of 8,512, with no watt offered.
That errs on the safe side. That loan [now counts from the reserve](bugs/halls/stuck-loan-counted-twice.md), as other loans do during a lowering.

I had expected changes of roots at a site to break something, since they had never been played. They did not.

Not yet features: copied machines, guards and real parts, ramps with their own checks, and bills. Their storms steer the whole run, and would have to be cut into events first.

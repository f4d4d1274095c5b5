# Which scripts of fixed bugs CI runs

## The problem

There were about 1,100 scripts on real processes, and CI ran none of a fixed bug. So a fix could be undone unnoticed. But most scripts wait for fixed times, and one that fails by chance stops a landing.

Some could not fail at all. With no binary, 32 of 304 exited 0: they look for something wrong, and found nothing in a cluster that never ran.

## A script that cannot set up its case

The library now checks the binary, and `roots`, `up` and a site's start end the script with exit 2 unless the roots serve. `up` also waits until every node answers.
With a program that only prints its version, 8 of those scripts still passed. Five test only the guard and two only the simulator, which they build from the source. One took any failure of `init` for a refusal, and is mended.

I ran each different beginning of a script that leads to `up` or `roots`, 252 in all, as far as that call. Only `shared-mark` expects its roots not to serve, and it now starts them itself.
`up` still sleeps for 3 s first, since many scripts count on the nodes having their shares by then.

## The method

The candidates were 214 short scripts about the cap, saved changes and bills, which need no Slurm and no old release. After two rounds, the 129 quickest went on, with more time allowed for those about bills and the cap.
A round ran them 16 at a time on 18 cores, at load averages of 65 to 270. Every 1 to 3 s, three in ten of their processes were stalled for 150 to 400 ms.
The 21 rounds ran on 16 commits. A script was admitted if it was right 20 times or more, and never wrong. Of 121 such, 8 add a root, and were left out for the race in the last row below. That leaves 113.

| Option | Outcome |
|---|---|
| Run a failed script again | No. Two of the failures below were bugs of the product |
| All 214 | Twenty rounds would have taken an hour and a half. The 85 slower ones are the next to try |
| As many at once as there are cores | No. CI runs one for every four cores, so that none waits for a core |

## The fixes since 0.6.0

The 49 quickest of their scripts that need no outside program were played 20 times on e45018c2, seven at a time on three cores, under the same stalls. 46 were right each time, and joined the list.
`meter-check-uses-a-session` failed twice, for a bug that `meter-check-passes-unmeasured-nodes` now shows. `hall-minimum-preview-names-no-loser` failed twice, and is [a lead](leads/since-0.6.md). `paged-search-repeats-a-redated-start` once met a root that knew no leader, and does not ask again.

## What failed

11 of 2,761 runs, each in another script. None of these is in CI.

| Script | Cause | Change |
|---|---|---|
| `one-held-node-pins-whole-loan` | [The product's](bugs/halls/hold-told-before-its-watts.md) | Fixed |
| `hall-preview-denies-priority` | [The product's](bugs/halls/stalled-hall-spoils-others-preview.md) | Fixed |
| `site-past-loses-a-second` | The site's record had 3 s unmeasured where 1 s is allowed, in a run that kills its leader | [Stalled agents](bugs/bills/four-scripts-on-a-stalled-host.md), whose time is rightly unmeasured |
| `max-held-enforced` | Eight nodes had no reading at the instant of the question, and the script could not compare them | It waits for eight readings |
| `restart-at-another-port` | Nodes counted as silent at the instant of the question, while managers waited 1.3 s for the leader | Floors and twins are still judged at once, and the answers may take 5 s |
| `tags-collide` | A bill had a gap of 0.3 s in 10, and said so. The script allows 2% in all | The 2% is of the measured time, and a named gap may be a tenth |
| `import-partly-undone` | The second change was meant to come 1 s after the first, and came before it | It waits for the first |
| `move-partly-undone` | The second change came after the first was enforced | It follows as soon as the first is pending |
| `dead-hall-blocks-others-resume` | Its set-up failed, most likely by asking at once whether nodes were off | It waits for that |
| `four-roots-cannot-change-keys`, `early-accept-loss-leaves-no-leader` | `root add` was refused, since one root did not work just then. It follows the start at once | `roots` waits for all three |

The last 16 rounds had four failures among scripts that had never failed before. So under such stalls and load, about one run of the whole list in four would still fail. Without the stalls it should be far fewer, but only one such run was made: all 121 were right, in 321 s, five at a time.

# What is a device worth once it has been caught?

**Problem.** A device that had ignored its setting was put *on trial*: its range stayed reserved until a job tested it, or for 5 minutes at most. That served neither side.
A stuck device under an idle job was trusted again after 5 minutes, and could then pass an enforced cap. A mended one kept its range from others for those 5 minutes, and no operator could end that.
Each question about room also added up the reserves by hand, and three had left them out ([entry](bugs/enforced/sums-left-out-a-quarantine.md)).

**Decision.** A trial is now a *quarantine*. Only a test under load, a reboot or an operator ends it. `state/maydraw.go` has the sums that say whether a limit holds or has room.
Operators get `node test`, which runs the same test on devices that nobody suspects yet, and `node clear`.

## Cases that no program can tell apart

Each pair gives the same settings, read-backs and readings up to the moment of the decision. The sensor has no throttle flag. `docs/promises.md` states the assumptions.

### A lowering in a dip

A job draws 3.1 kW under settings of 3.1 kW, and dips to 2 kW. The cap is then lowered, to 2.97 kW a node.

| | History A | History B (`overdraw-in-a-long-dip`) |
|---|---|---|
| The devices | are sound | are stuck at 3.1 kW |
| Readings | 3.1 kW, then 2 kW | the same |
| Right answer | enforced within 5 s, however long the dip lasts | not enforced |

`takeover-skips-spot-check` is the same pair with a dip of 16 s to 1.8 kW; its takeover and its lower maximums add no reading. In the first script the dip ends about 4 s after the lowering, so a wait of just under 5 s might pass it. It would pass no longer dip, and would make nearly every lowering of a real machine that slow.

Waiting cannot part A from B, but acting can: a setting under the dip's draw would. So the claim is only that no program can tell *without taking watts from sound jobs that the limit has room for*. That [spot check](bugs/enforced/overdraw-in-a-long-dip.md) was built, and cost parallel jobs 13 to 20% of their work with no fault at all.
It also fails for a dip to the lowest setting, under which there is none. There the histories are the same for any program.

"Never say enforced" looks like the safer default, but is not. A large machine always has idle nodes, so no lowering would ever get the word, and operators would learn to ignore its absence. The cuts are the same either way.
So a device is trusted until it is caught, the outcome counts the nodes that are taken at their word, and `node test` lets an operator pay for the spot check when no job runs.

### Small, brief peaks

| | History A | History B (`small-brief-peaks-hide-overdraw`) |
|---|---|---|
| The device | is sound, and overshoots for 0.2 s at each jump of demand | is stuck, and the job has peaks of 0.2 s |
| Readings | the setting, and a fifth more for 0.2 s in every 6 | the same |
| Right answer | take nothing from the job | set its range aside |

Naming the device harms neither, so the sixth such peak does that. Nothing is set aside, since that would floor sound nodes under any bursty job. A steady load parts the two, so the warning asks for `node test`.

### A caught device that nothing loads

| | History A (`trial-strands-watts`, `removed-busy-machine-stays-on-trial`) | History B (`removal-ends-a-trial`, `lowering-takes-a-trials-reserve`) |
|---|---|---|
| The device | was mended. Its job idles, or is busy and held at the floor | is still stuck, and its job idles at the floor |
| Readings | the floor | the same |
| Right answer | free its range | keep it reserved, for however long the job idles |

With an idle job in both, no setting parts them. With a busy job in A, a higher setting would. But a removed machine is promised its floor, and a limit that equals the floors has no watt to test with.
The safer answer is B's. The operator who mended the device knows which history it is, and `node clear` takes that word.

## Options

| For | Option | Outcome |
|---|---|---|
| Ending it | A pardon after 5 minutes | Dropped. It only delays B's wrong answer |
| | A reading at the floor | [Tried earlier](bugs/enforced/trial-strands-watts.md): 96 seeds were mended, and three scripts passed the cap |
| | The agent's word that it knows of no quarantine | Dropped. An agent of 0.5.0 forgets after 5 minutes. The roots want `Passed`, or a reading at a setting that tests the device |
| `node test` | Quarantine the devices, and let the usual test end that | Not built. Testing 4,000 idle nodes would reserve 7.6 MW, and keep lowerings from being enforced |
| | Have the agent start a load | Not built. What loads all parts differs by machine, and sites have health checks that do |
| | Hold the node at the test's setting until the next load decides | Built first. On 4,000 idle nodes that eighth of the range is 0.95 MW, which busy jobs lost |
| | **Make that setting the node's maximum until the next load decides** | Chosen. It reserves nothing. A lower setting is no test, since it may just follow a stuck device's draw |
| `node clear` | Allow it at any time | No. A device that is above its setting now is known not to be mended |
| The simulator | Count a quarantined range like a hung node's | Not needed. That excuse would also hide a busy device that never passes its test |
| | **A simulated operator clears what no load can test** | Chosen. `reuse` is then judged with no excuse, and the seeds exercise the clearing |

The auditor is unchanged, since no lab's record has a device that disobeys.

## Wrong guesses

- I took the machines that get no lease to be covered. They were only if they had been caught while they had one. Seed 84 showed it, when a check that had relied on the gap began to fail ([entry](bugs/enforced/caught-stray-was-not-quarantined.md)).
- Site seed 300000000009 came and went with unrelated changes, and looked like a race. It was history A, in whichever tree drew a disobeying device for that seed ([entry](bugs/enforced/trial-strands-watts.md)).
- A second `node test`, 50 ms after a passed one, passed a device that had stuck in between: once in 20 runs with stalled processes. Its manager still had the first result. A flag that flips with each test now tells them apart.
- The first test on real processes never saw a quarantine. Its devices had a throttle flag, which passes the test at the floor.

## Costs and what is left

- A mended device under an idle node keeps its range, 1.9 kW, until somebody acts. `status` says so meanwhile.
- A test that was asked for with no load slows the next job's first readings.
- An agent of 0.5.0 under a manager of 0.5.0 still frees its range after 5 minutes, though the roots go on counting it.
- A clearing travels to the agent. If that is cut off from everybody, is caught anew, and serves its probation before it is heard again, the clearing covers the new overdraw too.
- A guard remembers a caught part through a clearing, so a later test must still load that part.

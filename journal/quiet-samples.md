# The least work for a sample that brings no news

**Problem.** On `giant-day` agents took 16 of 32 cores, and crowded the managers out. The aim was a half or a third of that.
**It was missed: 0.82 there, and about 0.95 on `inband` devices.**

A profile of `ideal` nodes showed 88 µs a second for each: 22 in system calls, 21 in fetching, 19 in steps, 9 in the simulated device and its record, and 7 in opening and taking grants.
Under overload a node sends less, but still takes 20 samples a second, and each was a whole step.

## What was built

- **A lull.** A step works out until when time alone can change nothing. Until then a sample takes only a *glance*, which skips the account of writes and every timer.
- **Sleeping through repeats.** The rack knows how long an exact sensor will read the same. The process then only counts such samples, and the agent takes them in, one by one, when it is next in the cache.
  In overload that is 13 samples of 20. **No real sensor is exact, so this serves only `ideal` devices.**

## Each change by itself

Real processes played 4,000 `ideal` nodes in `giant-day`'s shape and 5,000 `inband` ones in `huge-peak`'s, 500 to a process. Rivals ran at the same time on the same cores of a busy machine, mostly once.
So 1% or 2% may be chance.

| Change | `ideal` | `inband` | Kept |
|---|---|---|---|
| A glance, which fetches half as much (e47092a3) | −2% | +3% | yes, for the rows below |
| A sample fetches only the sensor's part of the device (819b9a7e) | −1% | −1% | yes |
| Sleep through repeats (dd2387c9) | −5% | +2% | yes |
| Copy no settings, writes or stretches; the newest of each history lies in the agent (b265d6ff) | −6% | −5% | yes |
| Short lists within the agent (89778249, undone by 8e97e934) | −1% | +1% | no |
| That, and a glance only at agents that have nothing else to do (7d475ef5) | −1% | −3% | the second |
| Lend a reading and a sample (a7c3b58d) | 0 | −1% | yes |
| Fetch one slot of the registers; search fewer alarms (4d336771) | −2% | 0 | yes |
| Agents in one array, and devices in another | 0 | −1% | no |
| Gather the addresses of a batch's lists, and read them in one tight loop; those of its values too | +4%; +5% | +5%; +6% | no |
| One system call for the device's clock, not three | −1% | −1% | no: it would miss a suspend |
| Wait in a raw `epoll` call, not through Go's | −2% | +4% | no |
| Huge pages for the program's code | −1% | −3% | no: tried only with the program in `tmpfs` |
| Turns 25 ms apart | −16% | −21% | no: it misplaces 0.13 and 0.16 more |

The last six were trials of a few lines, and have no commits. Together, the kept rows took off 15% and 16% on two other `ideal` days, and 4%, 4% and 7% on three `inband` ones.
With 8,000 `ideal` nodes and all their servers on one core, they took off 16 to 20% in four pairs.

## On 32 cores

`giant-day` ran alternately on ffc96782 and on that with these changes alone, with three fresh seeds. The host took cores away in the first pair, and far more from the old build.

| | Cores of agents | Of managers | `misplaced_pct` | `reuse` |
|---|---|---|---|---|
| Before | 15.1, 15.9, 15.9 | 9.8, 11.4, 11.4 | 4.95, 2.84, 2.10 | broke, broke, held |
| After | 12.9, 12.9, 12.8 | 12.6, 13.3, 13.2 | 2.73, 2.04, 1.56 | broke, held, held |

The machine is still full. In the two quiet pairs, the managers used the freed cores for a third more changes of settings.

## No message changed

The simulator printed every message of 1,000 seeds, of ten kinds, with a trial patch that had its nodes sleep too. 992 were the same to the byte, bills included.
The other eight first differ at a pause or a kill in the middle of a step. The simulator places those by counting calls of the device, and a glance changes that count.

## A real node's guard

The guard woke nine times as often as its agent. Many of the wake-ups were the Go runtime's monitor, which polls every 70 µs from the first read of a sensor until the process is idle.
These are three guards of each kind for 20 s, on trees of plain files with a sample every 100 ms.

| | Two parts: wake-ups a second; % of a core | Eight parts |
|---|---|---|
| As it was | 190–199; 0.70–0.73 | 217–255; 0.97–1.03 |
| **A timer slack of 1 ms** (86705a56) | 113–117; 0.48–0.56 | 147–160; 0.69–0.73 |
| Three system calls to read a file, not ten | 181–191; 0.65–0.67 | 217–235; 0.84–0.88 |
| The slack, and one thread for Go code | 61–64; 0.38–0.40 | 69–83; 0.53–0.64 |

The floor's write has 20 ms to spare, and the slack takes up to one. With one thread, each call that hangs would hold up the others until the monitor had seen it, which could take all twenty.
The trial set the slack from a shell. The unit's line has not been run under systemd, nor on real drivers.

## Wrong guesses

- **A small hot part would halve the cost.** By itself it gained nothing. A glance still fetched 25 lines, and then took 300 ns in a benchmark with everything in the cache.
- **A step's arithmetic is free.** About half of those 300 ns went with the copies of structs that had just been filled in. Such a copy seems to wait for the stores.
- **A dense array would be fetched twice as fast.** In a benchmark, 40 lines took 80 ns in order and 200 out of order. In the process they take roughly 600 either way. Why is not known.

**What is left** is flat. In overload, fetching is a quarter, system calls a fifth, seals and coding a seventh, and the simulated sensor a ninth.
Most of it comes with each message or each turn, so a half would probably need fewer messages.

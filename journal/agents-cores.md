# The agents' cores on a crowded machine

**Problem.** At 250,000 nodes the lab runs 500 agent processes on one 32-core machine, and they took 65 to 85 µs of CPU for each node-second: about 19 cores.
The aim was half, with no change of behaviour. **They now take a fifth less, so the aim is missed.**

Figures are from a 32-core VM with a load of 30 to 250 from other work. Single timings there differ by a third, so rivals always ran at the same time.

| Before and after | Agents' cores | `misplaced_pct` |
|---|---|---|
| A day on 32,000 `ideal` nodes | 2.41, 1.90 | 0.84, 0.82 |
| A peak day on 12,000 `inband` nodes | 1.15, 0.92 | 1.72, 1.76 |

Each row is one pair of runs. The transcripts of 80 seeds were equal, with every message. So were all reports and settings rows of the benchmark below, on three kinds of device.

## The roofline

| A line of memory that is in no cache | Small pages, ns | Huge pages, ns |
|---|---|---|
| When each address depends on the last load | 220 to 250 | 175 |
| Scattered, but independent | 16 | 9 |
| Scattered, by a prefetch instruction | 7 | 3.7 |
| In a row | 2 to 4 | 2 to 4 |

An `ideal` node has 20 samples, 5 grants and 4 reports in a second. By our count of the state and the arithmetic that they cannot do without:

| | Needs | µs |
|---|---|---|
| A sample | 8 lines, 400 instructions | 0.1 |
| A grant | a signature (0.25 µs, measured), 12 scattered lines, a row of the record | 0.6 |
| A report | a signature, 8 lines | 0.5 |
| A node-second | those, and 14 µs in the kernel at today's rate of wake-ups | 21 |

We are at 59. A step still loads over 40 lines, since the agent's state is ordinary 64-bit fields in the structures that its rules read best in.

## The benchmark

    go test ./internal/node/agentd -run '^$' -bench CrowdedMachine -benchtime 6x

It plays 36 processes of 500 nodes in turn, with their files, but with no sockets, signatures or huge pages. Rivals were pinned to the same core.
It went from 35 to 40 µs a node-second to 26 to 29 on `ideal`, and from 37 to 48 to 30 to 39 on `inband`: 20 to 29% less in each of three rounds.
With only 250 nodes, all in the cache, the old code took 16. So over half of its time was waiting for memory.

## Each change

| Change | Less, in the benchmark | Less, in real runs |
|---|---|---|
| Load agents in batches of 16, first themselves and then what they point to; deliver a turn's grants together; keep the due times in one slice | 13 to 19% with the next three rows | 8 to 11% with the same |
| Work a sample out when its agent asks, in the same pass; one data sheet, and only the used fields of the last grant and report (1,824 bytes to about 1,300) | nothing by themselves while loads were prefetches | |
| No wrapper around each call of a device, and no read of its file's page in order to prefetch it | 6 to 8% | |
| Change writes and stretches in place, and average no bound that did not move | 3 to 6% | |
| Huge pages under the heap | 7% | 5% |
| Load the keys of a batch of datagrams together, and the ends of short slices with no call | 2% for the slices | 7%, and 2% for managers |
| Smaller writes; jobs' ends side by side in a trace; a quicker check of a row's text | | 2% |
| Huge pages for the heap's growth too | | 1% in 45 s |
| Copy no setting in a step | | 3% |

Differences under 3% are within the noise of real runs. Opening a message among 250,000 keys fell from 1.6 µs to 0.94 µs.
Huge pages take about 40 ms of a process's start.

## What failed, or was left out

| Try | Result |
|---|---|
| Prefetch instructions, four agents ahead (fc17e63 to 6d60c9d) | **Twice the gain of plain loads:** 32 to 37% against 13 to 19% in the benchmark, and 17% against 8 to 11% in real runs. A plain load holds the processor, so nothing is computed meanwhile. Go reaches the instruction only through assembly, which the project does without |
| Let agents' own timers run up to 4 ms late, to share wake-ups | 8% less on the peak day, with the same `misplaced_pct`. It delays the acknowledgement of a cut, so it is a change of behaviour |
| Turns 2, 3 or 5 ms apart, as managers have | Nothing, or worse |
| Batches of 3, 8 or 48 | The same as 16 |
| Leave a pass over all nodes to the processor's own prefetcher | 6 to 18% worse |
| Give short slices their room at the start, so that they lie in order | 3% in the benchmark, nothing in real runs |
| Look names up in the loop that splits the datagrams | Nothing. The loop was too long for the waits to overlap |
| Tell the sealer whose report comes next, to save a look-up | 2%, for a new call across three packages |
| Never read the `hold` register | Nothing, while loads were prefetches. We had expected its page to matter most |

Two traps. Go checks a pointer for nil by reading through it, so taking the address of a register in order to prefetch it waited for its page.
And an iterator returned from a method made its closures escape, which cost 1.5% until `warm.Each` took a plain function.

## What is left

On the peak day at 32,000 nodes, system calls are a third of the time: parking and waking 12%, sending 8%, the record 4% and the clock 4%. Loading memory is 15%, sealing and opening 17%,
and the agent's and the model's own work about 15%. Fewer and fuller batches of grants would cut the first of these, and no other single change that we know of gains over 3%.

# What a commit costs the leader

**Problem.** Every raise waits for a commit, and the leader should need about 0.2 core. The first version took 0.64 core for 500
entries a second. Most of that is waking threads, which is dear on a virtual machine. In a `perf` profile of all five roots, taken at the
fourth row below, the replica's `Step` had under 5% of the samples, the Go runtime's monitor 22%, its scheduler 19% and `fdatasync` 17%.

## Measured

Five root processes on loopback and one disk; 500 cap changes a second with 150-byte reasons, submitted inside the leader, whose CPU
includes that. Other work shared the machine, and equal runs differ by up to 20%.

| version | leader's cores | commit p50 | p99 |
|---|---|---|---|
| every append to everyone, a goroutine for each link (`28c9c37`) | 0.64, 0.64 | 1.0 ms | 1.5 to 1.9 |
| the same with `GOMAXPROCS` 2, and 1 | 0.49, 0.46 | 0.9, 1.2 | 1.4, 4.5 |
| appends at once to three followers; the fourth and the leader's disk once a tick (`74ad91e`) | 0.39 to 0.47 | 1.0 to 1.1 | 1.7 to 3.1 |
| and writes to peers from the loop | 0.35 to 0.44 | 0.8 to 1.1 | 1.5 to 6.3 |
| **and raw system calls to read peers and wake the loop** | 0.28 to 0.34 | 1.0 to 1.2 | 4.2 to 7.0 |
| the same with `GOMAXPROCS` 2 | 0.18, 0.25 | 0.8 to 1.0 | 2.2 to 2.4 |

The later rows ran on a busier machine, so their p99 says little. Run alternately at a load average of 40 to 65, the first and the chosen
version took 0.47, 0.51, 0.54 against 0.33, 0.31, 0.32 core, with p99 of 10.5, 13.0, 6.9 against 9.8, 8.1, 5.9 ms.

On 12 s of `halcyon-day.yaml` at `8e9ab8b`, before the raw wake-up, the leader used 0.33 core in all for about 270 entries and 5,700
lease datagrams a second.

**Choice.** All but the lower `GOMAXPROCS`, with which the loop could wait behind API handlers; that wait was not measured. Holding
appends back costs up to 3 ms when a chosen follower is slow, after which everyone is asked. Raft's empty append after each commit is
dropped in every version. At 0.3 core the aim is missed. What is left is three TCP writes and three wake-ups for each entry, so the
next step is fewer entries.

I expected writing from the loop to be the large gain. Alone it was within the noise, because each read still woke the monitor.

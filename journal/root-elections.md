# Replacing the leader fast, and only when needed

**Problem.** Watts stand still while no root leads, so failover should take about 200 ms. But a busy machine must not cause
elections, and raft keeps a leader whose clock has stopped for as long as its appends flow, although it would never let a lease lapse.

**Choice.** Raft's timers are not used. Timeouts count ticks of the replica's own, and a late tick counts once, so a replica that was
starved blames no one. Each message carries its sender's clock, and only a clock that has moved is a sign of life. Each new term
stretches the next wait, which lets an election finish on disks that take 500 ms to sync.

## Measured

From the death of the leader of five to its successor:

| | p50 | p90 | p99 | max |
|---|---|---|---|---|
| simulated, 500 seeds, ticks of exactly 20 ms (`625bce7`) | 160 ms | 210 | 396 | 440 |
| **simulated, ticks of 18 to 22 ms** | 155 | 195 | 228 | 242 |
| real processes, 15 SIGKILLs on a busy machine (`6885ef8`) | 152 | 210 | | 240 |

Five roots on one core with 20 and with 60 spinning processes held no election in 15 s.

Time until a root is back after a cut that silently lost its packets, between network namespaces, one run each:

| cut | plain TCP | **`TCP_USER_TIMEOUT` of 500 ms, and 250 ms to connect** |
|---|---|---|
| 2 s | 1,167 ms | 293 ms |
| 4 s | 2,478 | 202 |
| 7 s | 6,091 | 196 |

With the leader's 2 MiB file system filled, 60 changes in a row were saved and it handed over 1.0 s after its first failed write. With
two of three disks full, saving stopped, and the cluster went on when they were cleared.

## What went wrong

- I took seven possible timeouts for random enough. Replicas that start together tick together, and 13 of 1,800 scripted failovers
  split their votes often enough to miss the test's limit. With ticks of random length none did.
- One connection to each root was not enough. On a 2 MB/s link a 4 MiB entry, such as a restored backup, held up the heartbeats behind
  it: 32 terms in 30 s and no commit. Heartbeats now take a second connection for a while after a large message, and the same test
  ends in under 4 s.
- A leader with a stalled disk first resigned whenever the commit index was past its own disk. Once its writes were batched that was
  always so, and a stall of most disks cost the read barriers too. It now resigns only on seeing a commit while it is stalled.
- A root with a new address first needed the others restarted, which pauses a cluster of three. It now tells them its address.

## Details beyond the manual

| | |
|---|---|
| killed, paused, hung or cut off, or its clock stops | after 160 to 280 ms of silence, or up to 0.8 s more if it still runs and CPU has lately been short. Each new term within about 2 s of the last stretches this, up to four times |
| it can send but not receive | it resigns after 400 ms, and the above follows |
| it is slow, loses messages or is cut from managers, and 1.5 times as many managers rate a follower as fast | in about 1 s, handing over to that follower. One that is only short of CPU stays |
| it hears no agent, and a follower hears one with news | in about 1 s, handing over to that follower |
| its disk is full or stalled | after 1 s, if the others are committing without it |

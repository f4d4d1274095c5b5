# How far was 0.5.0 from the hardware's limits?

We measured this before changing the design, on nine cores of a shared AMD EPYC virtual machine, over loopback. It showed that local tuning was spent, and chose the work in
[manager-loops](manager-loops.md), [bills-on-the-loop](bills-on-the-loop.md) and [large-days](large-days.md). Those entries have the trials that led somewhere. This one has the limits, the profiles and the rest.

## The limits

| Operation | Cost |
|---|---|
| Sending 100 bytes of UDP: one call each; `sendmmsg`; segmentation offload | 3.5; 3.3; 0.47 µs |
| Receiving them, likewise | 0.47; 0.42; 0.02 µs |
| Sending; receiving, with 4,000 peers | 7.0; 1.1 µs |
| A send that wakes another core | 18 µs, or 34 if that was idle for 2 ms |
| A sleep and its wake-up | 45 µs of CPU |
| A seal over 88 bytes, with 4,096 keys: AES-GMAC; HMAC; BLAKE2s | 71; 283; 791 ns |
| The same with 262,144 keys, which miss the cache | 759; 1,438; 1,162 ns |
| `fdatasync` of 256 bytes: in place; appended | 177; 252 µs |
| A load that depends on the last, within 0.5; 8; 256 MiB | 7; 177; 210 ns |

A message needs only 0.28 µs. So datagrams and wake-ups set the floors, and offload helps only where many datagrams go to one address, which is not so on a real machine.

## The profiles

Costs are µs a second for each node, from one profile each. The peak day had 32,000 nodes.

| | `lone-manager` | `inband-day` | A peak day | That, with an address for each node |
|---|---|---|---|---|
| A manager; its floor | 66; 14 | 171; 15 | 55; 5 | 77; 31 |
| Its sockets; estimator; seals, % | 41; 21; 13 | 27; 18; 12 | 11; 29; 16 | 39; 19; 11 |
| An agent; its floor | 274; 111 | 375; 111 | 65; 8 | 99; 23 |
| Cores of the leader; of four followers | 0.28; 0.57 | 0.43; 0.64 | 0.58; 0.76 | 0.58; 0.79 |

The roots are far above their floor of about 0.1 core in all, much of it in Go's scheduler, but no user waits for that. On `inband` devices the end of a 4,000-node job took 210 ms against a floor of 155, so speed could gain only a quarter there.

## Trials that led nowhere

Each ran three times in turn with the unchanged build.

| Trial | Result |
|---|---|
| Roots that wait longer, to commit more at once | A fifth less CPU, but a notice waited three times as long |
| One thread for each root | About an eighth less CPU. Not taken |
| No spare watts handed out during a cold start | No clear effect on the leases that were lost |
| The relay and a free estimator together, on the peak day with own addresses | 1.40 cores against 2.44, but 4.3% misplaced against 2.7. Even that does not halve a manager, so we dropped the aim of halving it |
| Leasing a band in place of a setting | Lost score |
| Renewing once a second | A fifth fewer datagrams, but failures then cost leases |

The simulator charges 1.5 µs for a message, so it flatters large machines.

# Slow hardware behind a loop that must not wait

**Problem.** A real capping call takes from a millisecond to seconds, and can fail or hang. The agent called its simulated rack
directly, on the goroutine that renews leases, and dropped write errors. One slow call would have cost the node its lease.

## Two interfaces

`device.Device` never blocks: a write is a request with a serial number, and the agent learns by reading back what has landed. The
simulator and the lab implement it directly. `device.Driver` is what a vendor's library looks like, with calls that block, and
`device.Drive` turns one into the other with a goroutine for each method. A renewal has its own, so that it does not queue behind a
500 ms write.

The first plan was to put every device behind a driver, for one path. CPU of one `wattlease node` process at steady demand, over
10 s on a busy 32-core machine, one run each:

| | 1 node, % of a core | 512 nodes |
|---|---|---|
| Release 0.1.0, `ideal` | 0.12 | 1.7 |
| `ideal` behind drivers (`e7a46cf`) | 0.44 | 10.0 |
| `ideal` in a rack (chosen) | 0.16 | 2.1 |
| `inband` behind drivers (chosen) | 0.22 | 15.9 |

A driver costs a timer and a wake-up of the loop for every sample of every node. That is affordable for one node, which is how real
agents run, and not for a lab's 9,600. So `wattlease node` uses drivers for devices whose writes take time, and the lab always uses a
rack with one timer. On `big-job-ends` its 960 agent processes take 1.55 cores on `ideal` (1.54 in the release) and 1.72 on `inband`.

The price is that the lab's fault runs do not exercise `Drive`. Its own tests and a test by hand do.

## A setting's past

A node goes on settling, and its sensor on averaging, while its agent restarts. Keeping that in the process would have let a restart
hide exactly the watts that a restarted agent is most likely to misjudge. The last writes go to a second file, so that the release's
device files, and programs that read them, keep working. The id and the hold took the two unused words of the old layout.

The id is new at each boot. One that lasted would be copied with a disk image, and two machines under one name would then look like one.

## What slow devices broke

Once [the seeds](simulator.md#slow-devices) drew them, two safe waits turned out to be longer than a lease.

| Wait | Why it was there | Now |
|---|---|---|
| A successor renewed nothing until its enclave's held fitted the offer, settling included: two writes and a settle, up to 3.1 s | A lost cut must not be prolonged past a lowering's 5 s | That promise is about settings, so a cut counts once it has landed. One flag in the report says so |
| A restarted agent was silent for one settle | It cannot know what its predecessor replaced | It asks for renewals at once, and only its claim and its acknowledgements wait |

Single failures that cost a lease fell from 13 in 40,000 seeds to 0 in 60,000. Five of the 13 were nodes cut off for 2 s, and for those
the test changed too: the cut is now shorter by the device's write time. If the first grant afterwards is lower, the old setting must not
be extended, so the lease is renewed only when the write lands.

# Capping nodes through their BMCs

## The problem

Many sites allow no daemon on a node, and the products that they know cap through Redfish. `device.Driver` asks for three things that a BMC cannot give:

| The contract | A BMC |
|---|---|
| It falls to a floor at a deadline | Has no timer |
| A write never lands after a later one | A PATCH that timed out may land at any time. ETags are no fence: BMCs check and write in separate steps, and both public emulators accept a stale one |
| One process at a time opens it | Is open to anyone with the password |

The first was already solved by `when_cut_off: keep`. The other two are this file's subject. No real BMC was at hand, so every number here is from mock BMCs whose draw follows a cut after 4 to 5.9 s, on a machine that other work kept busy.
An option that has no numbers was rejected on paper, and not built.

## A loop that reconciles, and not a Driver

`Drive` calls `Write` once for each grant, and `Read` only after it. A BMC also changes by itself: it reboots, or someone sets it. And a cut would wait behind a lost raise for the whole of a call.
So each node has one goroutine that reads, compares with the newest setting, and writes if they differ. A setting *lands* when it reads back and no higher write is in doubt.
That restores the contract's order, so the agent's account of writes is unchanged. It also makes a restart free, since a grant that the BMC already has is no write.

Reads and writes of a node go one at a time. A second goroutine would save a cut the wait for one read, 40 ms on a new BMC, and every read would then have to be dated against the writes.

## What a cut must show before it frees watts

On other devices a cut frees its watts once it reads back and `settle` has passed, and the sensor only catches a liar afterwards. Here that takes 10 s, and cutting the others takes 7 s more, so the watts would be drawn twice meanwhile.

| Option | Verdict |
|---|---|
| Let a write land only once the sensor shows it | The agent then adds its own `settle`, so every cut takes twice as long. A stuck node also stays within its old setting, and is never caught |
| Go on reporting the old watts as `Unreplaced` until a reading is within the cut | Chosen. It needs no new message, and costs a sound node nothing, since its reading has come by the end of `settle` |

What that gains alone, with 16 busy nodes under 36 kW, when a job of high priority takes watts from two BMCs that ignore writes (three runs each):

| | Most that the nodes could draw | Seconds over the cap | Caught after |
|---|---|---|---|
| Without | 36.73, 36.75, 36.75 kW | 7, 8, 8 | 8, 10, 9 s |
| With | 36.00 kW in all | 0 | 8, 8, 7 s |

It costs the watts of a node whose sensor has failed, since none of its cuts frees anything. A lowering then waits until the others have been cut in its place: 27 s in one run that also had a dropped and a delayed write.

The first version allowed the reading the 2% by which real caps overshoot for moments. A test that judged from the BMCs' side failed by 1 and 5 W under stalls: most likely the stuck node had been cut by less than that. The slack is gone.
A cut within the sensor's own error still cannot be seen, and that test now allows 33 W for it.

## Counting what nobody granted

| Case | Rejected | Now |
|---|---|---|
| First start, with no limit | Report "unsure" until the first write has landed. That cannot work: a manager grants nothing to a node that is unsure | The node claims what its BMC allows, and is cut like any other |
| A BMC that never answers | Have its agent report an overdraw after a wait. That was built, and is described below | It stays silent, and the roots set aside the range of any such node that they have not heard |
| A limit lost in a reboot | Inflate the reading, as the guard does. A meter's reader would take that for the nodes' draw | Its readings say *ungoverned*, which counts as an overdraw, and keep the true draw. It brings no quarantine, since no limit was ignored |

The overdraw had no good wait. With 10 s, the other nodes of a test had taken the whole cap by then. With 3 s, 6 of 2,000 sound BMCs missed it at a first start, and were held at their floors for 14 s.
One dead BMC also kept every cap from being called enforced. And it needed a running agent: a later trial found that nodes whose agent had never started [counted at their floors](bugs/enforced/unheard-bmc.md).
Moving the rule to the roots mended all three, and took a timer and two flags out of the driver.

A pause of 12 s in the run of 2,000 showed a bug. A raise had landed, its read-back had timed out, and a cut was wanted by the next read. The raise was then neither in doubt nor landed, so two nodes were taken for tampered with, and a restart would have claimed too little.
The driver now counts the highest that it has sent until a later setting lands.

## What outlives the agent

A record for each node has its setting and the highest write in doubt, and is written before each PATCH. Syncing it would cost 2,000 syncs at each lowering.
It is not synced, since only a reboot can lose it, and after a reboot the uptime itself says how long ago the last write went out. The agent then claims what the BMC shows, and acknowledges nothing until `late` has passed.
Only the nodes' original limits are synced, once.

The record keeps no session. That has a file for each BMC, with the count of refused passwords, because systemd restarts an agent every second: an iDRAC has 8 sessions, and some BMCs lock an account after 3 refusals.

## One agent for a BMC

| Option | Verdict |
|---|---|
| A random ID for each machine, as other devices have | The roots hand the lease to a second machine after 3 s of silence, and reserve the first one's highest setting. So a pause would move nodes with no command, and count them twice |
| Mark the owner in the BMC's list of sessions | Needs a newer schema and an administrator's account, and sessions expire |
| Ask for a command before every first start | Safe, but a second machine's operator would type it from habit |
| An ID made from the node's name | Chosen. The roots already tell a known ID at a strange address that it is a copy. Such an agent now gives the node up, and `device adopt` lets it account for its address. The roots needed no change |

A paused agent that wakes has no fresh grant, so it raises nothing. It cuts unasked only after 15 s, by when it has been told. In a run with the old agent paused through a move, no setting changed at the move, and the old one gave up all 16 nodes within seconds of waking, with no write.
A write that it was just about to send can still go out. Nothing can fence that, so the manual has the old agent stopped for good.

## Cost

With one thread, as other agents have, 2,000 TLS handshakes kept the lease loop from starting for 1.9 to 5 s. With four it starts in 0.5 to 1.6 s, and the agent takes 0.22 to 0.29 of a core between restarts in place of 0.18 to 0.27. The collector was loosened in the same change, so its peak went from 248 to 307 MB. Each is one run.
The loop polls its drivers every 20 ms, since a wake-up for each of 1,000 samples a second would buy nothing beside a BMC's seconds.

The run of 2,000 BMCs (`TestAHallOfBMCs`) has a cap of 4.4 MW, 20 silent BMCs and 2 that ignore writes. The draw follows a cut after 5.9 s, and the BMCs' own sum is taken every 50 ms.

| Phase | Cores | Peak MB | Most that the nodes could draw | Writes |
|---|---|---|---|---|
| All busy, 40 s | 0.27 | 303 | 4.394 MW | 5,970 |
| Killed at rest, 10 s | 0.56 | 368 | 4.394 MW | 0 |
| A job takes the others' watts, 40 s | 0.33 | 368 | 4.394 MW | 8,989 |
| Killed while watts move | 0.34 | 258 | 4.392 MW | 8,389 |
| Paused for 12 s while watts move | 0.26 | 272 | 4.390 MW | 9,970 |
| Killed with a manager | 0.35 | 274 | 4.387 MW | 8,340 |

A second run peaked at 4.399 MW, 0.54 cores and 298 MB. It had 38 writes after the kill at rest, and 6 in the 10 s before. The sharing had not quite stopped, but whether the restart caused some was not traced.
The mock's resources are a few hundred bytes, and its certificate is a cheap one. A real `Power` resource has several kilobytes, so reading it will cost more.

## What other people's BMCs showed

29 captured trees were checked, from NVIDIA's libredfish, HPE's emulator and DMTF's mockup server.

- A Cray lists its four nodes as 3, 1, 2, 0. The hint for `systems` repeated that order, and pasting it would have capped each node under another's name. It is sorted now.
- Lenovo's standard range is 0 to the size of its power supplies, 5,760 W. Its own fields say 1,132 to 1,547 W.
- A DGX H100 shows a limit of 500 W with `HardPowerOff`, on a node whose GPUs alone idle at 587 W. It is left alone, and the GPUs' control is used.
- GB200's CPUs have four controls each. Two bound peaks of microseconds, and one of the others is kept in flash.
- HPE's emulator wants a password on the login request itself. No fallback tries that, since it would be a second try of a wrong password.
- DMTF's server replaces `PowerControl` with what was sent, so the node lost its range, and `device restore` refused it. A restore now goes by the saved paths, and needs no range.

## Left open

- Energy counters are not read. Few trees have one beside the limit, and nothing says how often they move.
- The limits of a node's parts move together, so an idle part ties up watts. The guard shares by demand, which here would cost writes.
- A busy node with no job stayed at its floor for 100 s after an overdraw had ended, while all other watts were in use. That is the [thrifty sharing](budgets-of-writes.md).

# Machines that may have no limit

**Problem.** Twelve scripts passed a cap, most for good and under "enforced". In each, the roots had known that a machine might have no limit, and had
forgotten it. The fact was never stored. It was derived, from `Hardware == nil` or from the mode in the last announcement, and so any request or
message that changed those fields erased it.

## Options

| Option | Result |
|---|---|
| A case for each request: keep `Hardware` through `node off`, add a BMC case to strays, and so on | Not built. Five requests times four kinds of machine, and the scripts covered eight of the twenty |
| Keep such a machine "watched", so that no limit over it is enforced and nobody is cut | Not built. The cap would still be passed for good, only under another word |
| Record it as overdrawn | Not built. That calls every limit disobeyed, even one with room, during each `node on` |
| Store the most that it can draw, in the node, the stray, or by name while it is off | **Chosen.** It needs a stored format, but every request then only moves a number |

## What clears it

An announcement cannot: it may repeat the agent's memory. The roots already had a proof that is ordered after an event, which is the acknowledgement of a
`FloorVersion`. So a new description of the hardware asks for one, and that clears the figure. A BMC's agent used to give it for any grant that matched its
remembered setting. It now waits for a reading in which the limits hold and the draw fits, which also mended the freeing of lowered floors.
A stray gets no grants, so its word that it has been within its setting for a probation counts instead.

## What stayed

- `WasWatched` was to be deleted. Logs of format 6 need it, and it spares a pilot's rack a dip: a node whose guard has confirmed a limit while it was still
  registered as watched has no figure left, so `node set --mode enforce` cuts nobody.
- The first plan for the driver was to drop its shape at each absence. A search can take minutes on an old BMC, and a lost limit would go unnoticed for
  that long. So the old shape is read until a new one is found, and parts that may be missing from either count in the floor.
- The driver still claims its remembered setting in a new run. Claiming what it reads would have stopped it from mending a lost limit while no manager answers.

## The simulator's check

`checkUncapped` remembers by itself which machines the roots have heard to be uncapped. While such a one has power, it must count in full, or no limit over it
may be called enforced. The 600 first seeds from 450 billion passed it on 0.6.0, since none switched such a machine off and on with its agent down. Those from 460 billion do:
of the first 800, 8 fail the check on 0.6.0, and none after the change.

## The driver's storms

The real driver and its HTTP client run against a BMC in memory, in the simulated time of `testing/synctest`:

    go test ./internal/node/redfish -run TestSeeds -seeds 3000

A seed fixes the faults, but not the order of goroutines. The first 2,000 seeds and the fixed cases found two bugs that no script had:
[a write sent twice](bugs/machines/late-write-is-sent-twice.md), and [an unused session taken for a wrong password](bugs/machines/unused-session-passes-for-a-wrong-password.md).
The test plays the agent. The driver does not run in the cluster's simulator, whose single thread cannot host its goroutines.

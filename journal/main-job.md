# The main job, and what was learned before designing

**Job.** Keep the watts on the nodes that want them and never above the cap, while jobs turn over, nodes move and managers fail.
The measure is `misplaced_pct`, with no promise broken.

**Target.** A tenth of the best existing controller's loss, up to 100,000 nodes. A model of the best published style (a 3 s and 9 s
poller with priorities) loses 5.1% on `halcyon-day`, so the target was 0.5%. A 1 s poller with priorities, which nobody has published,
turned out to reach 3.5% ([baselines](baselines.md)); a tenth of that is the harder bar.

These notes rest on a survey of the systems named, not on running them.

## From enclave power management

- Argo's nested enclaves with POWsched move unused watts with no help from applications, and lower before they raise. We kept both.
  Job notices are hints only.
- Dynamo caps low priorities first, and GEOPM shows that a job's slowest node sets its pace. Hence one water level for the machine,
  filled by priority, so that a job's nodes get the same setting in any enclave.
- All of them poll, from once a second to once in two minutes. A poller strands each freed watt for half its period, and no
  tuning removes that. So everything here is driven by events, and timers are for safety alone.
- None says what holds the cap when a controller is lost. Those that say anything leave the last setting in place, or fail open.

## From leases and escrow

- Escrow splits a bound into rights that only their holder spends, so no coordination is needed to stay under it. A dead holder's
  rights are stuck for good. A lease is an escrow that comes back.
- A lease is safe only if the holder stops before the grantor reclaims. The dangers are a slow holder and a fast grantor, which gives
  the 1.05/0.95 stretch. A paused process is a holder whose clock has stopped, so the deadline has to live in the device.
- Doorman has a tree of leases and still overshoots, because a middle server's children are not bound by the middle server's own
  lease. Hence the rule that a grant never outlasts what the level above has confirmed.
- Leasing only the watts above the floors makes expiry always safe, and keeps floors out of moves.

## What we guessed wrong

We expected latency through the tree to be the largest loss, at 0.17 points for each 10 ms. With about 5 ms from sensor to write, the
first run scored 0.28 in simulation. What remains is mostly the sensor's own 50 ms and the probing of throttled nodes
([estimating wants](estimating-wants.md)), and at 100,000 nodes the kernel's cost for each datagram ([overload](overload.md)).

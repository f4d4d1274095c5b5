# Shadow, and limits that are only advisory

**Problem.** No site lets a new controller cap its machine on the first day. It must first see what that would cost, and then enforce one rack while the rest draws freely.
The ledger assumes that every node obeys: a node that does not is *overdrawn*, and all others are cut for it.

## What a limit means while some of its nodes are in shadow

| Option | Verdict |
|---|---|
| Count each such node at its highest setting | Safe. But 9,536 of them pass the cap by themselves, so the one rack that enforces would sit at its floor |
| Lease the cap as usual | The rack loses real work for a cap that nothing else keeps |
| A limit is advisory whenever any node under it is in shadow | One guard that was started wrongly would lift the cap off all other nodes |
| **Advisory until all its nodes have enforced; after that, only on an admin's word** | Chosen. Under a limit that has been enforced, the first option applies |

Only the last was built. With no node that enforces, an advisory limit is leased like any other, so shadow runs the very controller that will enforce. With one, its ledger has no
limit, and the shares go out as advice, which only nodes in shadow follow. No lease depends on advice. The price is that those shares leave out the ramp and the wait for others' cuts.

## What would have been withheld

A sensor in shadow shows the true demand, which an enforcing node's never does. A manager that saw it would waste less than it later will, and the report would flatter. So the agent
clips each reading by its settings before the manager gets it, and tallies the rest. `simulate compare --shadow` plays a scenario both ways, and takes the truth from the auditor.

| Seeds 7301 to 7303 | Withheld, % of demand | Shadow's error, % | Share of that energy in jobs that are within 10% |
|---|---|---|---|
| `rough-day`, `wired-day` (`ideal`) | 10.3, 10.4 | 0.0 to +0.1 | 100% |
| `inband-day` | 11.1 | +0.5 to +1.3 | 98% |
| `mixed-day` | 12.1 | +0.8 to +0.9 | 96% |
| `bmc-day` | 14.0 | −3.1 to −3.3 | 82% |
| `small-day` on `bmc` | 14.3 | −4.5 to −7.2 | 61% |
| Shape `shimmer`, on `ideal`, `inband`, `bmc` | 21 | −17, −25, −28 | 72%, 48%, 9% |
| Shapes `training`, `bursts`, on `bmc` | 17, 26 | −21, +10 | 8%, 83% |

The misses are all swings that are about as quick as the sensor, or quicker. A mean hides the peaks that a cap would clip, and no later step can bring them back. The drivers' sensors
have a window of 1 s, like `bmc`'s, so a real site should expect those rows.

## What we got wrong

- We first clipped each mean reading as it came. On `bmc` that said 6 to 11% too little. Taking a change of the mean for a step in the middle of its window gave 3 to 6%.
- The days have no nodes made of parts, and so hid a larger error. On a tree of files, two packages that drew 330 W each, in a node set to 650 W, were said to lose 19.7% where the arithmetic gives 14.5%.
  The guard asks for a margin above each part's draw, and that was counted as withheld. In a model with three parts it was 15 to 51% too much. A margin now counts only as far as the part's
  limit has it, and steady demands are within 5%. No drawn day has been played on such nodes.
- An agent that was started without `--guard` drove a simulated device, and counted as enforcing. Its rack was then called enforced with nothing holding the node. It now refuses to start if its type has a `boot`.
  The agent reads only the cluster file, so a `boot` from `node add` or `node set` still got past that. The roots now count such a node as in shadow, and warn. Refusing it a lease would have reserved only its floor.
  A type that is registered only through `node add` or `node set` is not in the agent's file, so that case remains.
- The log said only *whether* a node was in shadow, and took the watts from its latest description. One seed in 10,000 delivered an announcement from before a reboot late, and a 6 kW machine
  counted at 3.1 kW. The log now keeps the watts, which only an acknowledgement lowers.
- A script meant to stall the roots just before an advisory limit fell due. The load that it set first had the limit refused, so it showed nothing. Removing the rule revealed that.

# A reserve is inside a lease only once its manager has confirmed it

**Problem.** A manager keeps a quarantined device's range inside its lease, and the roots took that for granted. Three scripts showed otherwise. The simulator then got a check of the reserve, and a feature that begins a storm with idle stuck devices. With the first form of that check, 27 of 148 mixed seeds lent a reserve.

| Option | Result |
|---|---|
| The roots set the whole range aside, as for an overdraw | Not built. It needs no handover, but the test's watts would count twice. That wastes an eighth of the reserve, and a limit with just enough room could never test its device |
| The watts move between the lines with the node, in one entry | Not built. A manager of 0.6.0 would lend watts that the ledger no longer holds, which breaks the cap for sound nodes too |
| The reserve counts beside the lease until the manager confirms it | Chosen. One function, after each entry, covers every way in and out |

**Wrong guesses.**

- Any summary with the new roster was taken to confirm the reserve. But a manager counts only as much of one as its offer has room for, so seeds 100000000059 and 100000000221 lent some. The summary must also know of an offer that has room.
- A lowering scaled all offers alike, reserves included. The leader's next pass mends that, but in seed 100000000424 the leader died first.
- Only the manager's sharing cut other nodes for a reserve. In seed 100000001271 a node kept such watts past a lowering's time, so the lease kernel now cuts them too.

**What is left.** Where a limit has no room for the reserves, tests still get their watts, and the limit is not called enforced. In seeds with holds, the check allows for what silent nodes keep, since they cannot make room.

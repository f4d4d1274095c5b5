# Can the checks fail? Removing each safety rule

**Problem.** Clean seeds prove nothing unless the same seeds fail when the protocol is wrong. Switches in production code would
be a hazard of their own, so each rule is removed by a textual edit, laid over the source for one build.

**Result.** Each rule fails a test when it is removed. `go run ./cmd/simulate removals` prints which, and fails if any
goes unnoticed. Those outside the replica do so even without the 120 seeds that `go test` runs. The replica's have [their own notes](root-recovery.md).

## Seeds alone were not enough

At first a rule counted as covered if any of 20,000 seeds failed without it (the table is in this file at 4fda772). That left gaps of three kinds.

| Gap | Rules | What was done |
|---|---|---|
| No test failed, though many seeds might | 13, such as the read barrier behind a renewal, and an earlier leader's offer | A test that hands one manager, leader or agent the one message that matters |
| Only the first 120 seeds failed | 14 | The same. Any change to the protocol gives those seeds other stories, so they noticed by luck |
| The edit no longer compiled | Trap 6 | Mended. `go test` checks only that an edit matches and parses, so run the command after changing a rule's code |

**Trap 2's script passed without its rule.** It cut the managers off from the roots, so the leader took itself for deserted and handed over before
the renewals came back. It now loses only summaries, and fails if the leader changes.

**One rule was dead code.** The leader fitted its offers to the headroom on each pass. But they can pass it only when it falls, and then the log entry
has already fitted them. It hid the removal of two real rules, and is gone. Without "the entry that lowers the cap lowers the offers", 10 of 259 hostile seeds now fail.

**Tests go blunt.** A full run at 3b6d9c0, and one just before it, found four rules that no test noticed any more and one that only seeds did. Two rules of a
root's recovery were hidden by the newer reminders of commits, and the scripts of traps 2 and 6 no longer ran their races. Each rule now has a test that plays
the other roles to one manager, leader or replica, which a change of policy cannot blunt.

## Making the whole run cheap

With 474 rules the command had never run whole. It took one rule at a time, and `-failfast` lets parallel tests go on. It now takes one rule on each core, kills the tests at their
first failure, and begins with the test that caught the rule last time. Only those catchers are run with every rule in place. The gains were not timed apart.

The first whole run had 495 rules, about 430 of them with catchers, and took 7 minutes on 32 cores, or 151 core-minutes. Finding a catcher for a rule of the replica can take two minutes.

| Gap | Rules | What was done |
|---|---|---|
| Listed, but no test failed | 3: probes through managers, a named limit's own entry, and the acknowledgement under a hold | A test each |
| Not listed, found by reading the code of holds, loans and changes of the roots | 20 | A line each. 17 got new tests |
| Not listed, and no rule of safety | A hall's check that an answer is fresh | It gives the loan up in the same step anyway, so it has no line |

Two rules of the replica are caught first by its own seeds, and may have no script: that raft counts by the log's latest roots, and that messages from another run are dropped.

## Rules that no promise depends on

These have tests of their effect, since no seed can fail for them.

| Rule | Why |
|---|---|
| a manager ignores an older report | Its clock reading only shortens the next grant, and its acknowledgement is still true. The rule keeps a stale draw out of the estimate. |
| the root ignores an older summary | The same, one level up: the lease is counted from a later arrival, and the manager already has a newer confirmation. |
| progress counts only under the enclave's fence | A step names its revision, and stays true after a takeover: a successor gives a leaving node no headroom and no other floor. |

**One argument here was wrong.** "A released node gets no grant" was first listed as redundant, because the agent refuses the old enclave's
fence once it has the new. A restarted agent has forgotten that fence, and the old manager, which is not deposed, can then put back a floor
that is no longer reserved. The edit had also removed only one of the rule's two guards. A script now fails without the rule; no seed does.

## How the faults were sharpened

Each run stops after 10 failures or a few more, so rates are rough. A dash is a run that was not made.

| Rule removed | Random scenes | With themes | With sieges |
|---|---|---|---|
| a lapse frees nothing until the root has confirmed the manager | 2 of 5,000 | 10 of 9,882 | 10 of 986 |
| an agent refuses a grant for another run | 0 of 5,000 | - | 10 of 10,990 |
| a successor extends no deadline until it has fitted (trap 1) | 0 of 5,000 | 0 of 10,000 | 5 of 20,000 |
| a late claim is no raise | 0 of 5,000 | - | 3 of 20,000 |
| a parent that is over its offer only lowers | 0 of 5,000 | - | 7 of 20,000 |
| the reserve waits until the root has confirmed the manager (trap 6) | 0 of 5,000 | 0 of 10,000 | 0 of 20,000 |

Themes, which draw from a few related faults, did little. Sieges, which make a whole family of faults and draw only their times,
did most. Trap 6 stayed almost out of the seeds' reach, although a siege is aimed at it.

**The policy hides the ledger's rules.** It seldom asks for what the ledger would refuse. With `--hostile`, which makes every share
arbitrary, removing "only lowers" fails 14 of 91 seeds, and "a manager's offers fit its own at once" 11 of 127. With every rule in
place, it found two bugs in 200,000 seeds, both when a node's lease passes to a rebooted machine. The outgoing machine's acknowledgement freed the
floor reserved for the next (1ca1975), and a late announcement from an old port had one floor reserved twice (270fd28). Neither was the policy's
doing: they need a ledger that is full at the wrong moment.

**A lone failure needs reading.** In the first run, one seed in 5,000 failed without "the root ignores an older summary", which was
taken for that rule's doing. The trace showed [the late claim's bug](simulator.md) instead: the edit had only shifted the schedule.
The lone failure without "an agent refuses a grant that has run out" is that rule's own: the stale grant put back an old floor.

**A later rule can make an earlier one idle.** "A new root still waits after accepting a loss again" lost its catcher once every root waited for all voters after a change of the members. It was deleted, and its test stays.
"Watts that come unstuck are not granted again over a limit" had only a seed, which shifted. It has a test of the kernel now.

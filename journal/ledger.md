# One ledger for both levels

**Problem.** The root and the managers face the same question: what is the most that a child may still have? Written twice, the answer
would be wrong in two different ways.

**Options.**

| Option | Why not, or why |
|---|---|
| An offer and a held figure for each child, and "held falls to the offer when the newest lease is acknowledged" | With leases changing every few milliseconds the newest is rarely the one acknowledged. An enclave with one slow node could free nothing. |
| Every lease sent, in a list | Exact, but unbounded for a silent child. It lives on as the test's model. |
| **A staircase of leases, falling in watts and rising in age** | Chosen. A lease hides all earlier, lower ones, so a steady child has one step. Beyond 8 steps, two in the middle are merged upwards. |

An acknowledgement is a pair: "I have seen lease *n*, and will hold at most *w* until a newer one". It clamps every step up to *n*. That
statement stays true for ever, so late, repeated and reordered ones need no handling, and a manager can free part of a cut while one of
its nodes is silent.

Three things that were expected to need code of their own did not:

- A successor's reserve is an account with no offer. A claim is an acknowledgement that clamps it.
- "Lapsed watts wait for the root's confirmation" is `Lapse(t)`, with `t` the time at which the last confirmed renewal was sent.
- "Heard before a question that was answered" is the same for a manager's renewals and the root's read barriers: `lease.Anchors`. It keeps
  three values for each child. Keeping only the newest starves a child that reports faster than confirmations come.

## A simplification that was wrong

The rule that a successor extends no deadline until its held total has once fitted looked redundant: count the reserve as an offer, and
offers always fit. A counter-example on paper kept it. The offer falls from 100 to 60. The old manager renews A at 60, and its cut of B from
40 to 0 is lost. The successor hears both claims and scales them to 36 and 24. Now its cut of A is lost: A holds 60 on a long lease, and B a
fresh 24, past the 5 s.

The same reasoning showed that a claim which arrives after the fit is a raise in disguise. The first code for that asked whether the ledger
fitted between taking the claim out of the reserve and putting it in the node's account, when it always seemed to. The
[simulator](simulator.md) found it (22da631).

A claim that is too high is unsafe too, which we did not expect: it shrinks the reserve below what silent nodes may hold. So a restarted
agent may not claim "anything, to be safe", and the device must settle an old agent's writes before the next opens it.

## Details beyond the manual

- **Granting.** Each report from a node carries its device's clock and its agent's run id. A grant ends one node term after the
  newest reading heard, or one root term after the newest reading heard before a confirmed renewal, whichever is first. It names
  the run, and a run with no confirmed reading gets no grant at all.
- **Lapsing.** A parent counts a lease as run out one term after it heard the reading, stretched by 1.05/0.95, and waits out the
  device's `settle`. A manager reuses such watts only once the root has confirmed it since; the root only once that is committed.
- **Holding.** A node's [hold](../docs/reference/promises.md#nodes-that-may-not-fall) lengthens that wait at both levels, perhaps for good, and only a write then shows that it has fallen.
  Its reboot ends the hold once the new machine answers a call.
- **Cutting.** A cut frees watts when the child acknowledges it: a node once it has read the setting back from its device and
  `settle` has passed, a manager as its own held total falls. Each child frees its own, so a slow one delays nobody else.
  On a device that obeys at once, a node that has exactly its want cuts itself when that falls.
- **Evidence.** A report says when the last reading is above what the node may now draw. A lowering that the ledger fits stays pending until each such node has
  read lower, or is on record as overdrawn. Only the word "enforced" waits for that; freed watts do not.
- **Renewing** only moves the deadline in the device, so it does not queue behind a slow write. While a cut is landing, the old setting gets
  only a *reprieve*: a deadline no later than the root allowed when those watts were last granted. A restarted agent renews at once, but claims and acknowledges nothing for one `settle`.
- **Raising** needs room under the parent's own offer. A parent that is over its offer fits its children's offers at once, and
  only lowers until its held total fits too. The largest raises get room first, unless another has waited twice as long as a cut takes. A grant waits up to 8 ms for the rest of its raise.
- **Loss.** A cut is sent again until it is acknowledged, and a raise of 300 W or more is sent twice. A node reports a new want once, or until it is
  answered if it has lately missed a grant. Renewals repair the rest.
- **The log.** The root sends cuts at once and raises after they are committed; one entry carries a whole rebalance. The entry
  that lowers the cap also lowers the offers. A new leader counts everything held as just renewed.

Wall time enters through the log, by a majority of the roots' clocks. A named limit is applied a lease's length ahead, and the leader confirms no renewal
while one is near that the log lacks.

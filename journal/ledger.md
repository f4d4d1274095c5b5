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

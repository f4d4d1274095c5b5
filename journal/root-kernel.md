# The root's lease kernel

**Problem.** Five files of the leader changed its ledgers, and the same files divided watts and followed ramps. The ramp, a policy, set the ledger's limit itself.
To see that no mistake of sharing could break the cap, a reader had to read the whole package. Division cannot leave the leader's loop until something small stays there.

**Decision.** `root/offers` holds the lines, confirming, reclaiming and the lines of the log entry, in about 700 lines. In `internal/root` only it and `state` import
the ledger, which a test checks. Policy has three ways in, and none can raise a limit:

| Call | What the kernel makes of nonsense |
|---|---|
| `Line.Aim` | A target is at least 0, and is reached only as room appears |
| `Books.Restrain`, for ramps | It is at most the committed headroom, and stops only raises |
| `Advice`, and the draft of an offer | The lease's fields are overwritten. A level that no manager could decode becomes one that it can |

`TestNoTargetsCanBreakALimitOrStrandItsWatts` feeds it such values among commits, lowerings and silences.

| Option | Outcome |
|---|---|
| Take the kernel of 0b43656 | Lost. It lacks `OverLimit`, the measuring of new circuits and `Since`, and it changes the protocol, so no trace could have checked it |
| Leave the measuring of a new circuit to the policy | Lost. It withholds offers, and so renewals, and a stalled policy would never end it |
| Let the caller fill in the kernel's offer afterwards, as 0b43656 did | Lost. The caller could then change its watts. The kernel now completes the caller's draft, and sends it |
| Express the ramp by targets alone | Not tried. After a large fall, watts that are held and not drawn must make no room for raises, which targets cannot say |
| Move today's code | Chosen |

**Check.** `simulate replay --messages` gave byte for byte the same trace before and after, for 400 seeds, 70 of them under ramps. So the move gains and costs nothing in watts.

Placement followed into `policy/placement`, checked in the same way on 200 seeds, once both sides drew a probe's second relay alike. It sees an enclave only through a `Source`, and returns assignments.

`root/presence` followed too, with the same traces on 60 seeds. [The leader's loop](root-loop.md) says how other work was then kept from delaying the kernel.

## Keeping the two kernels under 2,000 lines

Holds and loans took them to 2,063. Each of these leaves the traces of 300 seeds as they were, messages included.

| Change | Lines |
|---|---|
| A tenure's leases were kept twice, and reprieves, overstays and pages each had a type or a function too many; the entry's two stages are a flag | -33 |
| Targets are scaled by the loop that the state has for offers | -8 |
| One `Assert` for both; a circuit's measuring is its deadline alone; the longest hold needs no type | -29 |

That leaves 1,993, which is no margin. Moving the pages of offers to package `wire` would give 55 more, but their rule about cuts is one of safety, so they stay.
The cuts around stuck watts used that up. `Lowering`, which only paces entries and reads only the state, went to package `state`. `Returnable` went to the borrower, and the counter of renewals to package `lease`. These are moves, and save no code.

[A lowering in doubt](lowering-in-doubt.md) took them to 2,088, beside 51 lines in package `lease` that both use. Joining an offer's pages then went to `wire` after all, next to the code that splits them (55 lines).
Two sums that read only the state went to `state`, as `Overstays` and `CoveredUntil`. That again saved almost no code. Finding stuck watts sooner leaves 1,996.

# A job whose end nobody knew took its successor's energy

**Found by** the billing seeds 971001510, 971006774 and 971009046. A job had a gap of up to 9 s on some nodes, though its dates were known and its agents ran.

**Cause.** The job before it had a higher priority, its end notice was lost, and the next list gave no date. Its time since the list before was a gap, but it still held the nodes against others. So nobody was charged.

**Fix.** A run takes nothing, in its undated time, from one that began within that time. A later date has both counted again.

**Rejected.** Excusing the gap in the seeds' checker, which drops measured energy. Letting undated time yield to every neighbour: an older job on the same node is no sign that the run had ended.

**Cost.** If the two did share the node, and no date ever comes, the newer job pays for it from its own start. That is at most the time between two lists.
`TestBillsAreExactWhateverComesLate` had the old rule in its model, and now has this one. It still demands every joule.

**Test.** `TestARunWhoseEndNobodyKnowsTakesNothingFromItsSuccessor` and `TestBillingSeedsThatOnceFailed`.

# A job that shrank paid for the nodes that it had freed

**Found by** an independent test, by a model. It paid 250 kJ for 85.

**Cause.** Reconciliation joined the rows before and after a resize, and kept only the last hostlist. The book could change a run's nodes only from the present on.

**Fix.** Both rows are sent, and the first ends just as the second starts. From format 5 on, the roots take that for a resize. They rewrite the stays, and have that time counted again.

**Rejected,** by reasoning: a new field in the call, which older roots would refuse.

**A wrong guess.** The second row's start was taken for the date of the resize, which billed 63 kJ. Slurm keeps the job's first start there, and dates the resize as the row's submission.

**Left open.** One call can name only so many nodes. A job of 4,000 nodes had two resizes dated in each reading, until [a later fix](../slurm/resizes-misdated.md).

**Test.** `TestAccountingDatesAResize` and `TestAResizeIsSentWithItsDateAndBothHostlists`, and on real processes `shrunk-job-pays-for-freed-nodes`.

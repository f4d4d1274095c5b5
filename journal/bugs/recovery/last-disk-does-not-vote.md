# An accepted loss does nothing if the last disk is that of a new root

**Found by** simulator seed 150008004147.

**How it showed.** Every voter lost its disk while a root was being added. The roots asked for `--accept-loss`, and went on asking once they had it. No root led, and the nodes stayed at their floors.

**Cause.** A comparison of logs leaves out roots that cannot lead. So nobody held the longest log, and nobody acted on the operator's word.

**Fix.** If no voter has a log, the invited or joining root with the longest one accepts the loss. It follows the entry of the loss with one that makes it a voter.

**Options that lost.** A refusal would send the operator to an older backup, although a good disk is there.
Letting a joining root also win over a voter's shorter log made two lineages in the first test: the voter knew that root only as invited, and accepted the loss too.

**What is left.** A voter's log therefore wins even if it is the shorter. And by the code, a second invited root that was heard of and is now down must be started, which no message says.

**Test.** `TestALossIsAcceptedOnAReplicaThatDoesNotVoteYet`.

# An agent's restart looked like a rise of its node

**Found by** `TestTheRestartOfIdleNodesAgentsCostsBusyNodesNothing`, under the trained policy. Two light nodes leapt, and each busy one lost 240 W.

**Cause.** A new agent knows nothing of its sensor's gain, so its readings are higher by up to twice the bias. A node just under its setting then reads as pinned.

**Fix.** The manager remembers how much the last agent on the same device had learned, and corrects the new one's readings by that for 150 s.

**Test.** `TestARestartedAgentsReadingsKeepTheGainThatTheLastHadLearned`.

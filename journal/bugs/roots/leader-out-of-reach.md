# The cap could not be lowered from a machine that reached only the followers

**Found by** an earlier check by a model.

**How it showed.** With the path from an operator's or Slurm's machine to the leader cut, every command timed out, though curl got through by a follower.

**Cause.** The client always told a follower not to pass its call on.

**Fix.** If the root that a follower names as leader has taken no connection, the client sends the call through that follower. It first passes a read through,
since a change that is forwarded to a dead leader must be reported as perhaps saved. A leader that is reached but slow gets no second copy.

**Test.** `TestAClientThatCannotReachTheLeaderGoesThroughAFollower`.

**Cost.** Each such call takes about 0.2 s more, or up to 3 s if the path is cut under an open connection.

# A run of under a second swallowed the next

**Found by** a model, with an independent checker on real processes. A job that ran twice, for 1.2 s in all, had one run of 9.9 s on its first nodes. The notices between the runs had been lost.

**Cause.** In whole seconds, the first run's end came before its start notice, so that end cut nothing. And a run that is cut from the one before kept that one's nodes.

**Fix.** From format 5 on, a run that another follows ends no earlier than its start, and the part after a restart takes the nodes of its own row.

**Test.** `TestARunOfUnderASecondIsToldFromTheNextThoughTheNoticesBetweenAreLost`.

# A starved manager with three loops kept its nodes

**Found by** an independent check of the promises, by a model.

**How it showed.** One of two managers ran for 20 ms in every 220. It kept half of the machine for good, and `status` had no warning (`starved-manager-with-loops-keeps-its-work`).

**Cause.** The leader counted loops. Three loops of one process made "all managers are short of CPU", under which none is called slow. They also set what counts as a usual lag.

**Fix.** A process counts once in both, and in whether most managers are up after an election.

**Cost.** Two starved managers of many now lose their enclaves to the others, whatever their loops. That is already so with one loop each.

**Test.** `TestAStarvedProcessIsSlowHoweverManyLoopsItHas`.

# `restore` lifted limits for which there was no room

**Found by** an independent test of recent fixes, by a model. The second form was found by reading.

**How it showed.** Two real nodes shared 4.4 kW. One hung, `wattlease-guard restore` succeeded on the other, and the limits added up to 5.4 kW. On a registered node whose agent had never run, `restore` told nobody.

**Cause.** `restore` took any grant, and then 8 s, as proof of room. It knew of a cluster only from the traces of an agent.

**Fix.** The guard has its agent ask the roots. The leader answers once the machine is on record as uncapped, and the ledger fits the cap and the circuits beside its highest setting. The wait of 8 s is gone. A cluster file on the machine now also shows that there is a cluster to ask.

Always asking was rejected on reading: a guard that was only tried on a lone machine could then not be undone with the manual's command.

**What that missed.** An independent test, by a model, passed a limit that was saved for later (`restore-breaks-a-later-limit`). Those must now have room too (`TestAMachineMayNotGoUncappedPastALaterLimit`).

**Cost.** `restore` refuses beside roots or an agent of 0.4.0. In a hall it needs room within the base, since a hall cannot tell whether its site has cut the others. A registered machine that has no cluster file and never ran an agent looks just like a lone one, and is still restored at once.

**Tests.** `TestARetiringMachineIsAnsweredOnlyOnceItHasRoom`, `TestARetiringAgentAsksTheRootsThoughItHasGrants`, `TestAGrantDoesNotAnswerARetiringGuard`, `TestANodeOfAClusterIsNotRestoredWithoutNotice`; scripts `restore-lifts-limits-with-no-room`, `restore-before-the-first-agent-passes-cap`.

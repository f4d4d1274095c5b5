# A restore after an old guard gave no notice

**Found by** an independent test of recent fixes, by a model.

**How it showed.** An upgrade restarts no guard. `restore` then lifted the limits at once, and left 5.4 kW under an enforced 4.4 kW.

**Cause.** A guard of 0.4.0 saves no options, and `restore` took that to mean that no guard had run.

**Fix.** `restore` refuses if limits are saved and options are not, and says what to do. It cannot guess them, since the node's range depends on them. `--no-notice` is for a node on which no guard can start.

**Tests.** `TestNothingIsRestoredUnannouncedAfterAGuardThatLeftNoFlags`; script `restore-after-old-guard-gives-no-notice`.

# A root that had become whole was not asked again

**Found by** an independent test of lost records, by a model.

**How it showed.** One of two emptied roots got the records from a third, which then died. The other said that no root had them (`faults/roots/whole-root-is-not-asked-again.sh`).

**Cause.** A root noted that it had copied all that another had, and never took that back.

**Fix.** It keeps what the source lacked at the time, and copies again once the source lacks less.

**Cost.** None.

**Tests.** `TestARootThatHasBecomeWholeIsAskedAgain`.

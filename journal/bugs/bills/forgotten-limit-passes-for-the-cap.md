# A forgotten limit passed for the cap in a late count

**Found by** a review of every bound in the code, by a model.

**How it showed.** It was only read. If a grid adds a limit every few seconds, a node that is counted minutes late had its throttled time put down to the cap.

**Cause.** The book keeps the last 64 changes of the limit that binds, and took all earlier time for the cap's.

**Fix.** The two oldest are joined, and stand for the cap or for a limit with no name, whichever lasted longer. Where the two alternate, the shorter one's time is still misnamed.

**Test.** `TestALateCountDoesNotNameTheCapForALimitThatIsForgotten`.

# A late retry was applied again, and refusals erased the history

Found by an independent test of the API under floods, by a model.

**How it showed.** After 20,000 other notices, the retry of a start ran an ended job again (`late-retry-restarts-ended-job`). 20,000 refused calls of a grid token pushed every operator's change out of the history, and a retry then undid a lowering (`forbidden-calls-wipe-history`).

**Cause.** "Applied once" rested on lists of fixed length, and a request that was not in them counted as new. Refusals took the same places as changes.

**Fix.** From format 5 on, each result has the time of its arrival. A retry whose first try is older than the oldest result of its kind is refused with no revision. Refusals have their own share of the history, and push out only each other. Filing only `not_owner` with the denials would have passed the script, and left `not_found` to do the same harm.

**Test.** `TestARetryThatIsOlderThanAllResultsIsNotAppliedAgain`, `TestRefusalsPushNoChangeOutOfTheHistory`. An older test filled the history with refusals, and now uses changes.

**Cost.** A full history can be twice as large, and each result takes 17 more bytes. A retry that does not give its age still cannot be told from a new request.

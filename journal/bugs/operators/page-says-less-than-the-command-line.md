# The page said less than the command line, or something else

**Found by** an independent test of the live page in a browser, by a model. All of these still held.

| What it showed | Fix |
|---|---|
| A quarantined idle node was "ok", unmarked, under a cap "enforced on every node". An idle device was "mended" | The readings name such nodes, and the words are those of `status` and `node list` |
| A quarter of which 38 s were read passed for 15 minutes | It says how much was read |
| "Set ramp" dropped the band | An empty field keeps it. `ramp set` without `--band` still ends it, as its help says |
| A researcher's ended job had no such name | The last day's jobs are searched. A search of 35 days would cost seconds for each typing error, so the refusal says what was ruled out |
| "Your jobs: 0 of 1 job" | It says "throttled" |
| A shared job's peak was under its draw | The panel says that those figures are a share |
| A change of a limit's times "was" its power | From format 7 on, the history has the old value of each term that is named |
| "Add a limit" left out the other loads | It gives them, and the meter's reading |
| In a job's dip, a cut cost nothing | The preview has a note of what it would take after the dip. Counting the dip's start as the want would be wrong for five minutes after any job has calmed down |
| The notice said "enforced" a second before Health, and Throttled was 2 s late | The notice waits for a newer status. The tile is from the status unless nodes are silent |
| An ended session told a browser to run a command | It says to sign in |

**Cause.** The page words the API's fields by itself, so it misses those that come later.

**Tests.** `TestThePageSaysWhatTheCommandLineSays` in Chromium, `TestAPreviewInADipSaysWhatTheChangeWouldCostAfterIt`, `TestReadingsNameTheNodesInQuarantine`, `TestTheHistoryGivesTheOldValueOfEachTermThatALimitsChangeNames` and `TestAResearcherFindsItsEndedArrayAndItsJobUnderAReusedID`. On real processes, `preview-in-a-dip-costs-nothing`.

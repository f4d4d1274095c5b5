# A limit held at other times than were typed

Found by an independent test of limits, by a model.

**How it showed.** An end that had just passed added a day (`passed-end-adds-a-day`). With `--days`, a lone time of day ended the series, was ignored, or took its other end from the second of typing (`end-of-day-ends-the-series`, `lone-time-of-day-misread`). The last night ended at midnight (`last-night-ends-at-midnight`), and earlier hours missed the first day (`earlier-hours-skip-the-first-day`). Looking back, `+1h` meant an hour ago, and a bare end was today's whatever the start (`plus-time-counts-backwards`, `until-time-ends-today`).

**Cause.** Each case filled in what was not typed from the present time. The command also could not tell a limit's first day from its next period.

**Fix.** The missing end of daily hours is midnight. A bare end is looked for from the start of today, and refused with both meanings if it has passed. Looking from the limit's start would have refused `--until 19:30` on any limit older than a day. The leader, which knows the first day, moves it with the hours, so the page and the API gain that too.

**Test.** `TestALimitsTimesMeanWhatTheySay`, of which one row had pinned the wrong meaning; `TestEarlierHoursHoldOnTheFirstDayToo`, `TestParsePast` and `TestParsePeriod`.

**Cost.** At 23:00, `limit set --until 06:00` on a limit that has held since before 06:00 needs the word `tomorrow`.

**What the first fix broke.** It moved a start that had been given apart from the hours, forgot one that was still to come, and left the last night behind when the hours changed (`earlier-hours-add-a-day`, `repeating-forgets-the-typed-start`, `new-hours-miss-the-last-night`). An end of the series now moves only if it lay on the old hours. An independent test of the fix, by a model, found that.

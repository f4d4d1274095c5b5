# A catch that came through the roots was misdated, or came back

**Found by** an independent test of [that fix](new-reader-believes-a-caught-meter.md), by a model.

| How it showed | Cause | Fix |
|---|---|---|
| A second reader was restarted, took an earlier rise of the other loads for a repair, and pardoned the meter for all. The feed had 221 kW of 190 kW | Its file was dated when it heard of the catch | The file has the catch's own time |
| After a restore, a mended meter was in doubt again | The backup's catch passed for news | A reader that has heard of a later repair ignores it, and tells the roots of that again |

**Cost.** A reader that starts after such a restore, with no other running, still doubts the mended meter until its file is removed.

**Tests.** `TestAFileIsDatedByItsCatch` and `TestARestoreBringsBackNoCatchThatWasMended`; scripts `restarted-standby-dates-a-catch-late` and `restore-doubts-a-mended-meter`.

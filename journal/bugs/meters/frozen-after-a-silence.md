# A value from before a silence was taken for new

**Who found it.** An independent test of meters, by a model.

**How it showed.** A meter hung for 45 s, and then answered with its last reading. The feed was at 108% of the cap for over 10 s.

**Cause.** A changed value was dated to the last sample, however long ago the last answer was.

**Fix.** It appeared at any time since the last answer, or the last scrape that was seen.

**Test.** `TestAValueThatChangedInASilenceMayBeAsOldAsThat`, and `frozen-meter-is-believed-after-a-silence`.

**Cost.** After a long silence a meter counts one sample later.

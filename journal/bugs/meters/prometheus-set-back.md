# Prometheus replayed old readings after its clock was set back

**Who found it.** An independent test of meters, by a model.

**How it showed.** The reader believed the last 45 s a second time, and the feed passed the cap.

**Cause.** Samples were dated by the server's present alone.

**Fix.** A sample that is dated before one that the reader has had is no news, and each is also dated by the one before. The query reaches an hour ahead, so a reader that has just started sees the newest sample, which stands still, and not the replay.

**Test.** `TestAServerThatIsSetBackGivesNoNews`, `TestTheNewestSampleCountsThoughItIsDatedAhead`, and `prometheus-set-back-replays-old-readings`.

**Cost.** A reader waits for its second sample. If a server's clock was far ahead and its data is then deleted, the reader must be restarted.

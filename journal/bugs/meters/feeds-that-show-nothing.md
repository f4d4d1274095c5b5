# Two mistakes in a file of feeds went unnoticed

**Who found it.** A lead from an independent test of meters, by a model.

**How it showed.** A feed that read 65535 passed for live, and so did two feeds with one source.

**Cause.** Only Modbus knew that number for "no value", and nothing compared the sources.

**Fix.** No source's 65535 shows a live feed, and a file with the same source for both feeds is refused.

**Test.** `TestAFeedThatGivesNoTrueNumberIsLost`, and the table of mistakes in `meterd/file_test.go`.

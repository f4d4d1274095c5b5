# Repeated, empty and null input was misread with exit 0

**Found by** an earlier check, a design review and a trial of others' leads, all by models.

**How it showed.** Of two `--daily` flags or two `cap_w` fields, the last was saved. `--until ""` made a limit with no end. `--from …-04:00 --until 19:00` ended at
19:00 on the typist's clock. `"dry_run": null` and `?dry_run=true;x=1` made real changes. Two requests with the offset +24:00 shared one id, so the second got the
first's answer. A token that expired in the year 10000, by UTC, emptied `/v1/tokens`. And `12500.0` was refused, though the schema allows it.

**Cause.** The parsers of flags, JSON and URLs are lenient, and two errors of encoding were ignored as impossible.

**Fix.** One check follows the parsing of any command line, and one precedes that of any body or query. Both proxies pass a query on whole, since they used to drop
the malformed part before the leader could see it. A time that could be in two zones, or cannot be written back, is refused. An error of encoding refuses the
request or aborts the answer, and a token that is already saved is listed as expiring at the end of 9999.

**Tests.** `operate/misread.txtar`, `TestInputThatCouldBeMisreadIsRefused`, `TestAWholeNumberMayBeWrittenAsAFloat`, `TestASavedTokenThatExpiresAfterTheYear9999IsListed`.

**Cost.** Each body is scanned once more, off the root's loop. A script that overrides a flag by repeating it, or sends `null` for "none", must leave it out.

# 0.4.0 opened data that had switched to format 5

**Found by** an independent test of upgrades, by a model.

**How it showed.** A root of 0.4.0 started on such data, and wrote its files anew (`faults/roots/old-root-opens-switched-data.sh`).

**Cause.** The switch was only appended to the file's tail. The record that older programs check kept format 4 until the next start or snapshot.

**Fix.** A write that raises the format makes a new file.

**Test.** `TestASwitchOfFormatsShowsWhereOlderProgramsLook`.

# An older reading replaced a newer one

**Found by** a model, by reading the code. It was then shown on real processes.

**How it showed.** A meter started one `load set` for each reading while the roots restarted, and the load climbed to 80 kW. The reading of 30 kW was saved last,
and the settings came to 160 kW under a cap of 190 kW (`faults/leases/old-reading-lands-last.sh`).

**Cause.** A retry was recognised only if its first try had been saved. Nothing put two different readings in order.

**Fix.** The client sends the time of its first try, by its own clock, and the load keeps that of its newest reading. An older one does not lower it (`Load.Outdates`).

**Options that lost.** Dating a reading by how long its client has waited misses a try that was slow in the network. Dropping older readings altogether would
ignore a rising load after a meter's clock was set back.

**Test.** `TestAnOlderReadingDoesNotLowerALoad`.

**Cost.** A header, and a field in a reading's entry. An older, higher reading counts until the next one. After a sender's clock is set back, the load does not fall for up to a minute.

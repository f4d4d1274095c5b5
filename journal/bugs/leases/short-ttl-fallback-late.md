# A short TTL got its fallback late

**Found by** a reading of the documents, by a model.

**How it showed.** With a TTL of 5 s, and all roots killed after 4 s, the fallback was in force 8.8 s after the reading (`faults/leases/short-ttl-fallback-late.sh`).

**Cause.** A lease may outlast its last renewal by 5 s, and the roots know the time only to a few seconds. To be sure of a fallback by the end of a TTL, they must stop
leasing on the reading 10 to 12 s before that. Under 22 s they believed the reading for longer instead.

**Fix.** Every new fallback is in force by the end of its TTL. A TTL under which no reading would count is refused.

**Options that lost.** Refusing every TTL under 22 s turns away meters that can be served. Applying the new rule to the loads that exist would refuse their meters' readings after an upgrade,
or cut and raise the machine between any two. So those keep their terms until their TTL changes.

**Tests.** `TestAFallbackIsInForceByTheEndOfEveryTTLThatIsTaken` and `TestAMeterThatGotAShortTTLUnderFormat2KeepsWorking`. The seeds now demand every fallback by the end of its TTL.

**Cost.** With a new TTL under 22 s a reading counts for less than 10 s, so its meter must report more often.

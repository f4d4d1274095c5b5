# A short TTL gets its fallback late

**Found by** a reading of the documents, by a model. It is open.

**How it showed.** With a TTL of 5 s, and all roots killed after 4 s, the fallback was in force 8.8 s after the reading (`faults/short-ttl-fallback-late.sh`).

**Cause.** A lease may outlast its last renewal by 5 s, and the roots know the time only to a few seconds. To be sure of a fallback by the end of a TTL, they must stop
leasing on the reading about 12 s before that.

**Why it stays.** With a TTL of 12 s or less, no reading would ever count. Up to 21 s a reading would count for 1 to 9 s, and a meter that reports every 10 s, which
works today, would have the machine cut and raised between any two readings. Refusing such TTLs would stop those meters altogether. The help of `--ttl` names the bound.

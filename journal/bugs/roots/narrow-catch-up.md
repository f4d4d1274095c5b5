# A lagging root was sent ten times what it lacked

**Found by** an earlier independent check, by a model.

**How it showed.** A root behind 20 Mbit/s lacked 3.5 MB, and the only other root needed it for a majority. The nodes fell to their floors (`faults/roots/narrow-catch-up.sh`).

**Cause.** While raft looks for the end of a follower's log, it repeats one append of up to 1 MB at every answered heartbeat, and heartbeats
have a connection of their own. A snapshot that took longer than 5 MB/s allows was likewise sent again.

**Fix.** A large probe goes without its entries, which raft sends once it has the answer. After a snapshot's wait raft probes behind it, and
repeats it only if that is refused. At most 4 MB are in flight, which is less than a link queues.

**Test.** `TestLaggingReplicaIsSentWhatItLacksOnce`. Before the fix it sent 28.6 MB for 4.2 MB of log, and 69 MB for 8.4 MB with a snapshot. The script now sends 4 MB in 2 s.

**Cost.** One more round trip before a root that lacks over 4 KB starts to catch up.

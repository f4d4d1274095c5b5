# A rehearsal took a client's lowering

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** A limit was "saved" by a rehearsal on a retired root, and the client never reached the live roots again (`faults/recovery/rehearsal-takes-a-clients-lowering.sh`).

**Cause.** A client believed the first root that led, and took its list.

**Fix.** When an answer shows a recovery that is new to it, the client first asks its other roots. If they have removed the sender, it drops the answer and tries again with them.

**Cost.** Up to 0.5 s for the first call after a recovery, if replaced roots do not answer. A user with no cache pays that each time.

**Tests.** `TestARehearsalOnARemovedRootIsNotBelieved`.

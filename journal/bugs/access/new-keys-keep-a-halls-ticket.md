# A hall's ticket outlived all of the hall's keys

**Found by** an independent test of access, by a model (`new-keys-keep-a-halls-ticket`).

**Cause.** The ticket's key follows from the site's secret and the hall's serial, and neither changed. The hall's old secret opens it in any old log or backup.

**Fix.** A ticket has a spare key, whose serial is the site's revision. A hall that joins again with new keys takes the spare. The site then ends all earlier serials, if the same cluster sends it.

| Option | Why not |
|---|---|
| A command that rotates the ticket | The steps for new keys would stay unsafe for whoever left it out |
| Each printed ticket has a new serial | Every joining would spoil the hall's backups, and a rebuilt hall derives its identity from its first key. Halls of 0.6.0 would refuse it |

**The first fix had three bugs,** which an independent test by a model found. A hall that had once left took the spare at every joining, which spoiled its backups (`each-join-spoils-a-halls-backups`).
And it refused any ticket with a lower serial, even that of a restored site or a new one (`old-site-backup-locks-a-hall-out`, `new-sites-ticket-called-ended`). It now refuses only a key that it has replaced (`TestALowerSerialAloneEndsNoTicket`), and keeps its key through a leaving.

**Cost.** A new field in tickets and in format 7. A hall of 0.6.0 gets no spare, so its ticket still ends only with `hall remove`.

**Tests.** `TestAHallWithNewKeysTakesItsTicketsSpareAndNoEarlierKey` and `TestAHallsSpareKeyEndsItsEarlierOnes`. On real processes, `old-keys-borrow-for-a-hall` has two changes of keys, a restore of the site and a thief.

# A backup that did not arrive looked as if it had

**Found by** a model that recreated public bug reports of other systems.

**How it showed.** `backup` to a symbolic link replaced the link, and left the old backup where it led. A download that the leader broke off ended as a success for `curl --fail`. One that needed over
60 s never ended, whatever `--timeout` said.

**Cause.** The file was renamed onto the name as given. The server dropped a stream's error, and so ended the answer cleanly. One deadline covered the whole stream.

**Fix.** The command follows links, refuses what is not a regular file, and syncs the directory. An error in a stream aborts the answer. The deadline starts anew with every 64 KiB.

**What that missed.** The command still had one deadline for the whole file. When the script's file grew past 14 MB it gave up in the middle, and said that no root had replied. Its time now starts anew whenever bytes arrive.

**What that broke.** The bytes of an error counted too, and the command tries again after an error. So `backup` never ended while the leader could not write its records, and `records-disk-full` hung.
A download that always broke off halfway did the same. The time now starts anew only when a try gets further into the file than any before it.

**Tests.** `TestABackupThatKeepsFailingEnds`, `TestABackupGoesOnForAsLongAsBytesArrive`, `TestABackupGoesWhereALinkLeadsOrNowhere`, `TestAStreamThatFailsDoesNotEndLikeAWholeOne` and `TestASlowCallerGetsAllOfAStream`; on real processes `backup-replaces-link`, `backup-ends-cleanly`
and `backup-slow-link`.

**Cost.** A link that leads to no file is refused, even for a first backup, since that is also how unmounted storage looks.

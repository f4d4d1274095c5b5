# `root replace` renamed the file of a running root

**Found by** independent tests of the roots and of the operator's tools, and by a review of the design, all by models.

**How it showed.** A paused root was taken for stopped, and went on writing to the renamed file. A slip in `--data` renamed the file of
another root. A root that still ran at its old address was missed (`faults/roots/replace-running-root.sh`, `replace-wrong-data.sh`, `replace-moved-running.sh`).

**Cause.** A second of silence at one address was the only evidence, and the command never looked at the directory.

**Fix.** It takes the data directory's lock, as a root does, and holds it while it renames. It refuses a directory that holds
another id's data, and a root that any other root hears.

**Tests.** `TestOnlyAStoppedRootsOwnDataIsSetAside` and `TestRootIsReplacedOnlyBesideAWorkingMajority`.

**Cost.** The command reads the old file once, to learn whose it is.

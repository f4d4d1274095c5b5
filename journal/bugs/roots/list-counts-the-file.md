# `root list` counts the roots of an edited file

**How it showed.** With two roots added to `cluster.yaml` alone, the list warned that three working roots could spare none. With a file that was too short, it would not warn when it should.

**Cause.** The list asked each address of the file, and counted the rows.

**Fix.** A working root says who the roots are, or failing that one that holds the cluster. Other rows stay, and say that they do not count. `root can-stop` always went by the roots' word.

**Test.** `TestRootsAreCountedByTheLogAndNotByTheFile`.

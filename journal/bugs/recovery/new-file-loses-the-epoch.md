# A new cluster file or key lost the remembered epoch

**Found by** a model, by reading the code.

**How it showed.** Rebuilt roots leased the first day's cap (`faults/recovery/new-cluster-file-forgets-epoch.sh`). It would also bring back [the return of replaced roots](replaced-roots-take-nodes-back.md).

**Cause.** The cache's name was a hash of the file's roots and of the key.

**Fix.** It is named by its owner, and passes on while one root stays and the key is the same or a later one.

**Left.** A machine that loses its cache still forgets.

**Tests.** `TestAnEpochOutlastsARotatedKeyAndANewClusterFile`.

# Rebuilt roots leased the first day's cap after a power cut

**Found by** an independent test of recoveries, by a model.

**How it showed.** The roots were built again from the safe copy, with `--create`. The nodes had 190 kW, though 100 kW had been saved (`faults/recovery/rebuild-after-power-cut-raises-cap.sh`).

**Cause.** Only running managers and agents could show new roots that there had been a cluster before.

**Fix.** Both now tell of [the epoch in their caches](replaced-roots-take-nodes-back.md), which begins the same recovery. The memory is kept under the key, so a cluster with new keys is not taken for a rebuilt one.

**Cost.** Up to five bytes in an announcement.

**Tests.** `TestANewClusterThatHearsOfAnEarlierOneDoesNotTrustItsFile`.

**Left.** If every process has restarted and every cache is gone, or the roots in every cluster file were edited, nothing shows the earlier cluster (`faults/recovery/rebuild-with-no-caches-raises-cap.sh`, open).
No fix is possible: every file and command is then that of the first day, on which the file's cap must be leased. Only asking every new cluster for its cap twice would close it.

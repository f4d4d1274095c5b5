# Rebuilt roots leased the first day's cap after a power cut

**Found by** an independent test of recoveries, by a model.

**How it showed.** The roots were built again from the safe copy, with `--create`. The nodes had 190 kW, though 100 kW had been saved (`faults/recovery/rebuild-after-power-cut-raises-cap.sh`).

**Cause.** Only running managers and agents could show new roots that there had been a cluster before.

**Fix.** Both now tell of [the epoch in their caches](replaced-roots-take-nodes-back.md), which begins the same recovery. The memory is kept under the key, so a cluster with new keys is not taken for a rebuilt one.

**Cost.** Up to five bytes in an announcement.

**Tests.** `TestANewClusterThatHearsOfAnEarlierOneDoesNotTrustItsFile`.

**Left.** [Nothing shows the earlier cluster](rebuild-with-no-caches-raises-cap.md) if every cache is gone, or all keys were changed.

# Images from before format 4 leased an old cap

**Found by** an independent test of the latest fixes, by a model.

**How it showed.** Two of five roots came back from images of 0.3.0, beside a root that had been removed after the upgrade. With no cache left, the nodes got 198 kW after a cap of 150 kW was enforced.

**Cause.** An earlier fix exempted such data from the doubt after a reboot, so that an upgrade from 0.3.0 needed no `confirm`. It argued that those releases could remove no root. But the release that they were upgraded to can.

**Fix.** The exemption is gone. An upgrade from 0.3.0 or older has no caches, so it now needs `confirm`, and the changelog says so. `disks_in_doubt` says that no energy is measured meanwhile.

**Test.** `TestOldDataIsDoubtedTooSinceALaterReleaseMayHaveRemovedARoot`, `TestDataOfEachFormatOpenWhole`, and the script `old-format-images-lease-an-old-cap`.

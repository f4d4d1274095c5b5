# A hall's overdraw refused a lowering at the site

**Found by** an independent test of halls, by a model (`overdraw-blocks-site-lowering`). A cap of 200 kW was refused over bases of 160.

**Cause.** The hall sent its floors and its overdraws as one figure, and the site reserved that as a floor.

**Fix.** The terms say how much of that figure is overdraws. The site sets aside the part beyond the base, as a cluster does for a device, and that refuses nothing. The old figure keeps its meaning, so an older site still counts all of it.

**Cost.** Both levels must be upgraded.

**Test.** `TestAHallsOverdrawIsSetAsideOnceAndRefusesNoCap`.

# A BMC's cached reading passed for an overdraw

Found by the outside check, whose BMCs refresh their reading every 2 s and answer with the last one.

**How it showed.** With no fault, about 8% of the nodes were quarantined after cuts, again and again, and a lowering was not called enforced in 70 s. The cap held.

**Cause.** The driver dates a reading at its poll. One that was up to 2 s old was so compared with a cut that had settled only since.

**Fix.** A remote device's reading is judged by the highest setting of one more `sample`. A cut still frees its watts only once a reading shows it.

**Test.** `TestABMCsCachedReadingIsNoOverdraw`.

**Cost.** A BMC that ignores a cut is named one `sample` later.

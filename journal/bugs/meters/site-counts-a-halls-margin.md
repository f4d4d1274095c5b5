# A site counted a hall's margin as draw

**Who found it.** An independent test of meters, by a model.

**How it showed.** "10% less" gave a limit above the true draw, and the proof was 30 kW too high. The site also listed that load as fixed.

**Cause.** A hall told only its loads with their margins.

**Fix.** It tells the margin too, and the site's sum has the rest as its reading.

**Test.** `TestASiteLeavesAHallsMarginOutOfItsDraw`, and `site-counts-a-halls-margin-as-draw`.

# A site's preview ignored the halls' circuits

**Found by** an independent test of halls, by a model (`site-preview-ignores-circuits`). A lowering was said to raise the draw from 180 to 260 kW.

**Cause.** The site knew a hall's wants and its ceiling, and none of its circuits.

**Fix.** A hall tells what its nodes want as far as their circuits allow.

**Test.** `TestAHallTellsTheSiteWhatItsCircuitsAllow`.

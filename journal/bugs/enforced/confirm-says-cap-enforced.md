# `confirm` called its cap enforced at once

**Found by** an independent test of recoveries, by a model.

**How it showed.** It said so of 100 kW while the devices had 198 kW (`faults/enforced/confirm-says-cap-enforced.sh`).

**Cause.** It saves several changes, and followed only the last.

**Fix.** It follows each of them.

**Tests.** `TestConfirmWaitsForTheCapThatItNames`.

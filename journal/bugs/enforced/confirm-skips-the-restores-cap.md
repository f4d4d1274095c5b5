# `confirm` did not wait for the cap that the restore had named

**Found by** an independent test of recoveries, by a model.

**How it showed.** It said "enforced" of 100 kW while `keep` nodes had 161 kW (`confirm-skips-the-restores-cap`).

**Cause.** It [followed the changes that it saved](confirm-says-cap-enforced.md), and saves no cap that is set already.

**Fix.** With `--cap` it also follows the pending change that set that cap.

**Test.** `TestConfirmWaitsForItsCapThoughTheRecoveryHasSetThat`.

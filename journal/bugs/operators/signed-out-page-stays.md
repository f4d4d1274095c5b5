# A revoked token's page could stay up

**Found by** an independent test, by a model, as a lead. It was shown in a browser whose reload was held back.

**How it showed.** The page kept its figures, and said "the token is revoked. Still trying."

**Cause.** Signing out only reloaded the page. Until its own root served it, which a paused one does not, the old page stayed, and each further refusal began the reload again.

**Fix.** The page hides itself first, and reloads once.

**Test.** `TestARevokedTokensDataGoThoughThePageCannotReload`, seen to fail.

**Cost.** None.

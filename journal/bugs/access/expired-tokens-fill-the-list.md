# Expired tokens filled the list of 1,000

**Cause.** Only a revocation freed a token's place.

**Fix.** In a full list, a new token takes the place of the one that expired first. The request's own date decides, so every root agrees.

**Test.** `TestTheLongestExpiredTokenGivesUpItsPlace`.

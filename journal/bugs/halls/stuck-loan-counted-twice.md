# A restored site counted part of a stuck loan twice

**Found by** mixed seed 100000000207.

**How it showed.** A site was recovered while the nodes of two `keep` halls hung, and one hall's base was then lowered from 2,689 to 2,400 W. The site's ledger came to hold 8,744 W, though the old cap was 8,512 W and no node had risen.
No device passed a limit, but the site overstated what the halls may draw, and had 289 W less to lend.

**Cause.** A recovered site adopts what a hall's silent nodes hold as that hall's loan. The hall counts those watts from the base that it has, which was the new one. The site counts a loan from the base that it reserves, which was still the old one.

**Fix.** The adopted loan is the hall's base and holding, less what is reserved. Once the hall has settled, the freed base passes to the loan, as after any lowering.

**Tests.** `TestARestoredSiteCountsAStuckLoanOnceWhileTheBaseFalls`.

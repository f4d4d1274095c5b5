# A leaving hall's load was lent out before its nodes had made room

**Found by** an independent test of halls, by a model.

**How it showed.** The site stopped counting 60 kW of cooling as soon as the hall had no loan. Its slow nodes had yet to come down to the base less that load, so the site's cap was passed for 1.5 s.

**Cause.** `MayPart` asked only for the loan to be back.

**Fix.** A hall with loads says that it has left only once its ledger fits the base beside them, and its sensors have shown that.

**Tests.** `TestALeavingHallsCreditIsLentOnlyOnceItsNodesHaveMadeRoom`, and the script of this name.

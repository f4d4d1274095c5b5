# A researcher's denied reads left no trace

**Found by** an independent test of access, by a model (`researchers-denials-go-unlogged`).

**Cause.** Only a denial by role was logged, and not one by the read itself, or by `/metrics`.

**Fix.** All pass one function.

**Test.** `TestAResearchersDenialsAreLogged`.

# An account could be spelt like a bill's total

**Found by** an independent test of access, by a model (`account-poses-as-a-bills-total`).

**Cause.** Words in brackets got no apostrophe in a CSV file, since the program's own rows are spelt so.

**Fix.** Every name in brackets gets one, and the program's own rows take another path.

**Test.** `TestANameStaysTextInASpreadsheet`.

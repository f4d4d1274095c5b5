# A name could hold a formula where semicolons separate

**Found by** an independent test of the clients, by a model (`semicolon-in-a-name-makes-a-formula`), from a lead.

**Cause.** A field's quotes protect it only if the reader splits at commas.

**Fix.** An apostrophe follows each semicolon that comes before a formula's sign. No real spreadsheet was tried.

**Test.** `TestANameStaysTextInASpreadsheet`.

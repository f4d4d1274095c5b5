# A list put dated time in doubt for good

**Found by** an independent check of the promises, by a model (`books-delay`, seed 64101). Two jobs had gaps of over 3 s, though accounting had dated all their time.

**Cause.** A slow network let accounting date some seconds past the last list. The next list saw a suspension, and made all since the last list undated. Accounting then went on from its bookmark.

**Fix.** The roots note how far each job has been dated since the last list, and the next list doubts only the rest.

**Test.** `TestAListDoubtsNoTimeThatAccountingHasDated`.

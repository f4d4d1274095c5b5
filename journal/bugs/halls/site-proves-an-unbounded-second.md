# A site could prove a limit with a second that its hall could not bound

**Found by** a reading of the code, by a model.

**How it showed.** In a unit test. A hall's new leader does not know what a silent enclave held before it led, so it lets no such second show a limit as met. Its site did.

**Cause.** The hall's message had only the sum.

**Fix.** It carries the flag too.

**Cost.** None.

**Tests.** `TestASecondThatAHallCannotBoundIsUnboundedAtItsSite`.

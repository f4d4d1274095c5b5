# A hall with new keys was a stranger under its first ticket

**Found by** a review of the code, by a model. A hall that left, changed its secret and joined again with its first ticket would be turned away, and a newly printed ticket did not mend that.

**Cause.** A cluster names itself by the ticket's key as its own secret wraps it. It kept its old name only if the ticket gave that name, which a first ticket cannot. A failed joining also replaced the record of the old name.

**Fix.** The cluster knows a ticket by a digest of the unwrapped key. A joining that no site has answered replaces no record.

**Cost.** A hall that joined under 0.4.0 has no digest, so it needs a newly printed ticket once.

**Test.** `TestAHallWithANewSecretKeepsItsPlaceByItsFirstTicket`.

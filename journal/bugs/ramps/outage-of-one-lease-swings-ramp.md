# An outage that ended one lease swung another enclave's nodes

**Found by** an independent review of the checks, by a model.

**How it showed.** Roots returned after 4.092 s, when one node had fallen. Another enclave was cut by 500 W, and got them back 100 ms later (`outage-of-one-lease-swings-ramp`).

**Cause.** Just after an outage the managers seem distant, so the leader keeps each enclave's highest recent wants. It took the fall off the ramp, but shared the rest by the wants from before. A first guess, that the manager sent old wants, was wrong.

**Fix.** A summary that tells of a fall ends the enclave's recent wants.

**Test.** `TestARampBoundsTheRiseAfterAnOutageOfAnyLength`, which now has that length too.

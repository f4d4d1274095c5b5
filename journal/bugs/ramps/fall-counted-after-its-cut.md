# After an outage, a quarter of the headroom came back at once

**Found by** `TestARampBoundsTheRiseAfterAnOutageOfAnyLength`, at 4.1 s, once [tickets](../../root-tickets.md) had changed the timing of the election.

**Cause.** A new leader heard of one enclave's fall, and shared what was left of the ramp between both. The other enclave's fall then counted only
up to its offer, which had just been halved. So 1,001 of 3,998 W stayed on the ramp although every node was at its floor.

**Fix.** A fall from before the election counts up to what the enclave holds.

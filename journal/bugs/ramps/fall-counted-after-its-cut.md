# After an outage, a quarter of the headroom came back at once

**Found by** `TestARampBoundsTheRiseAfterAnOutageOfAnyLength`, once [tickets](../../root-tickets.md) had changed the timing of the election. In steps of 23 ms it failed from 4.047 to 4.116 s.

**Cause.** The leader heard of one enclave's fall, and shared what was left of the ramp between both. The other enclave's fall then counted only
up to its offer, which had just been halved. So 1,001 of 3,998 W stayed on the ramp although every node was at its floor.

**Fix.** A fall counts up to what the enclave holds. My first guess did that only for falls from before the election, and changed nothing.

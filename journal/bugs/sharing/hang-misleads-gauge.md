# A node that woke from a hang stayed at its floor

**Found by** seed 450,000,000,588. A node on a `bmc` device wanted 2.1 kW and more, and had about 1,220 W for 54 s, until the seed ended.

**Cause.** It had kept 1,241 W past its deadline, while its agent took it to have fallen on time. The gauge learned the difference as its sensor's gain, which it forgets only over 5 minutes.
Every later reading then seemed 1% under its bound, so the node never looked throttled.

**Fix.** A setting counts as possibly drawn until a `settle` after the agent first saw that it had run out.

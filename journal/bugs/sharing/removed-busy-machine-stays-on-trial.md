# A removed machine stays on trial while it is busy

**Found by** an independent test of trials, by a model. **Open;** no fix has been tried.

**How it shows.** 30 kW were still set aside after 54 s, while `status` gave 19.2 (`removed-busy-machine-stays-on-trial`).

**Likely cause.** A removed machine gets no headroom, and being held at its floor does not count as a test.

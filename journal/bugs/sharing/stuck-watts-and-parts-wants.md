# A takeover or a short cut cost nodes in spanning circuits their watts

**Found by** an independent test of the core, by a model.

**How it showed.** With 256 circuits that span two enclaves, a manager's death cut its enclave to the floors for a moment, and under a ramp for minutes (`takeover-cuts-nodes-of-many-circuits`).
With 32, one pause of an agent in five cost 60 to 290 kW (`short-cut-costs-nodes-in-circuits`).

**Cause.** An enclave claimed its stuck watts, from the newest summary, plus its parts' wants, from the last division. When nodes fall silent or return, watts pass between the two. The parts came later: after a rest, on another page,
or in the next division. Meanwhile those watts counted twice, or not at all. Also, only the whole enclave's wants left out what its keeping nodes hold overdue, so in a shared part that counted twice.

**Fix.** Each `Use` says how much of its stuck watts lies in shared parts within. The leader takes those from the parts' own uses, together with their wants, so no order or loss of pages can part the two.
A large change of a part's stuck watts does not wait for the rest, and every shared part leaves out what is kept.

**What lost,** on paper. Keeping the enclave's offer until the parts have been heard would stop all sharing under an overload, when stuck watts never stand still.
Adding up the parts' stuck watts at the leader counts too much, since the parts of a takeover's reserve add up to more than there is.

**Tests.** `spanning_test.go` in the simulator.

**Cost.** A field in `Use`, which is sent only while it is not zero, and one more look at each part for each summary. A manager of 0.6.0 does not send it, and has the bug.

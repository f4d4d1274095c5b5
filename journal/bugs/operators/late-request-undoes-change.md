# An abandoned request undid a later change

Found by an independent test of requests over stalled links, by a model.

**How it showed.** A raise stalled in the network, its command gave up, and the cap was lowered to 100 kW. The raise was then saved, and the settings went to 160 kW (`late-raise-undoes-lowering`). A retransmitted `node off` freed floors after a `node on` in the same way (`retransmitted-off-undoes-on`).

**Cause.** A change had no deadline. Its header gave its age when it was sent, which leaves out the time in the network.

**Fix.** Each try says when it was sent, and when its client gives up. The leader refuses a try that arrives over 0.5 s from the first, or that it cannot propose by the second. The refusal gives the roots' time. A client that is still there counts its deadline from that and tries again, and one that has gone cannot.

Two options lost. A deadline by the client's clock alone refuses every change from a desk whose clock is slow, and guards nothing if it is fast. Asking for the roots' time before each change needs no clock at all, but adds a round trip to every job notice.

**Test.** `TestAChangeThatWasHeldUpIsNotSaved`, `TestAClientWithAWrongClockCountsItsDeadlineByTheRoots`.

**Cost.** One more round trip for a client whose clock is over 0.5 s off. A client that sends neither header, as 0.4.0's, is not protected. Nor is a first try that is delayed by just as much as its sender's clock is fast, to within 0.5 s.

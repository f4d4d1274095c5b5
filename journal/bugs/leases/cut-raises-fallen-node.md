# A cut raised a fallen node past the cap

**Found by** seed 400306000274 on 59605cc3: 161 W over the cap, 5.5 s after a lowering. Later commits have shifted the seed.

**How it showed.** The cap was lowered while the manager was cut off. n2 fell to its floor, n1 and n3 kept their settings, and the sum fitted. When contact returned, the
manager scaled all three offers down. n2's, 568 W, was a raise for its device, and landed before the cut of n3. n1 was hung.

**Cause.** An offer outlives the lease that it was made for, and the ledger bars only the raises of offers. Without holds that is safe, since the other nodes'
old leases end within the 5 s. A kept setting has no such end. The first guess was that n2's old watts were still held; they had been freed, and only its offer was left.

**Fix.** In an enclave with holds, while one of a node's limits is passed or bars raises, a grant first lowers the offer to the setting that the device last reported, or to
nothing if that has run out since. The rest waits for room, like any raise. Lowering only to what the ledger has sent would miss a raise that was lost, and a fall that no write has replaced.

**Tests.** `TestBesideAHoldACutOfferRaisesNoDeviceWhileTheLimitIsPassed`. The fix shifts the seed too, so on 59605cc3 it was switched on only after 6 s: n2 then waited, and the seed passed.

**Cost.** Under holds, a raise that is still landing when the enclave's offer falls may be taken back and made again.

**Left.** A manager knows only its own limits. One that fits its offer may still raise a fallen node while another enclave's kept settings await their cuts. No seed showed that, nor is it [left any longer](../../lowering-in-doubt.md).

Of 3,000 fresh seeds with holds, one broke the cap, as it does without this fix (`faults/leases/roots-lost-before-hang-is-known.sh`). A hung node counts as stuck only once its lease has run out, and the roots were lost before then.

# A node stayed on record as hung after its release

**Found by** seeds 480823007013 and 100825038061.

**How it showed.** A node with an endless hold fell silent, answered, and was moved. `node on` was then called enforced before a raise of its floor was reserved.

**Cause.** Only readings ended the record, and they come once a second. Until then the roots took the old enclave's hold to cover the raise, though the release had freed it.

**Fix.** From format 7 on a release ends the record, and a word of the old enclave in the same entry does not bring it back.

**Test.** `TestANodeThatIsReleasedIsNoLongerHung`.

**Cost.** None.

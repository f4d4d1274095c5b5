# A root's other address crashed a client, or listed it twice

Found by an independent test of the fixes of roots, by a model.

**How it showed.** After a restore on new machines and a `root add`, a client panicked (`root-change-crashes-client`). `root list` showed each root twice behind NAT (`root-list-shows-roots-twice`).

**Cause.** Since a list of addresses may shrink, a call could keep a place beyond its end; that came with the fix for other addresses. Each address was listed as a root.

**Fix.** A place beyond the end is a removed root, and each number is listed once.

**Test.** `TestARootsOtherAddressIsNoOtherRootAndMayGo`.

**Cost.** None.

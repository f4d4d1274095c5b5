# Rolled-back roots leased an old cap although a cache knew better

**Found by** an independent test of the fixes to the roots, by a model. The nodes got 183 kW after a cap of 150 kW was enforced.

| Case | Cause |
|---|---|
| The removed root leads (`removed-leader-hears-no-later-cache`) | Only the leader weighed caches, and an agent that knows of its removal does not write to it |
| It never stopped (`removed-root-that-never-stopped-leases-an-old-cap`), or the cache comes after 30 minutes | An agent's word counted only just after a reboot of all roots, or one node's key could have stopped the cluster at any time |

**Fix.** Each root passes on what it has heard, in its hello to the others. And a list of roots now carries a proof, which the roots make from its version with their own key. No node can make one up, so a proven cache raises the doubt at any time.
The log keeps that version. So an old cache does not end the doubt after a restart, and the same list does not raise it again after `confirm`.

The new script then showed a third cause. The doubt only kept new managers out, and one that had been taken went on being renewed. A leader in doubt now shares out nothing.

An independent test of this fix, by a model, ended the doubt with `root add`, whose list passed for the later one (`change-of-roots-ends-a-proven-doubt`). Roots in doubt now refuse any change of the roots.

**Rejected.** Believing several nodes together: one machine may hold many nodes' keys.

**Cost.** A hello between roots has 32 more bytes, and an announcement up to 10. Programs of 0.6.0 skip both.

**Tests.** `TestAProvenCacheRaisesTheDoubtAtAnyTimeWhicheverRootHearsIt`, `TestADoubtCutsAManagerThatWasTakenBeforeIt`, and the two scripts. No seed has caches.

**What is left.** A list that was learned from roots of 0.6.0, or by an agent of 0.6.0, has no proof, and keeps the bound of 30 minutes. Until some later cache is heard, [nothing differs](../../same-histories.md) from a power cut.

Roots that were changed after the rollback have [an entry of their own](change-of-roots-hides-a-later-cache.md).

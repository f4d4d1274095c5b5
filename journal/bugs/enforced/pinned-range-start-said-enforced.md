# A start over a pinned range was called enforced

**Found by** an independent test of the real programs, by a model.

**How it showed.** After `job set --min`, `job start --max 1.5kW` of the same job said enforced, and its nodes kept 3.1 kW.

**Cause.** A start leaves a pinned range as it is, so the change had nothing to wait for.

**Fix.** An operator's start that asks for another minimum or maximum is refused, and names `job set`. A note would have left the word enforced false. A scheduler's notices are still never refused.

**Tests.** `TestAStartIsRefusedIfAPinnedRangeWouldOverrideItsOwn`; script `pinned-range-start-said-enforced`.

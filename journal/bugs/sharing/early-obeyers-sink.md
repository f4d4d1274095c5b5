# A node that obeyed its cuts early sank under its demand

**Found by** seeds 480000000013 and 480000001047, which broke `reuse`. One node fell by 10 W every tenth of a second, from 2.7 to 1.4 kW.

**Cause.** The gauge compared each reading with the bound, which keeps the old setting until `settle` has passed. A real node obeys much sooner. So after each small cut it read as free, and was cut again.
The gauge allowed for that only if the node was short of its want and had been pinned for four readings, and a node that the policy itself is cutting is neither.

**Tried.** Dropping either condition mended one seed and not the other. The allowance also went by the newest setting, which is far under what a long window has seen.

**Fix.** Any reading that reaches the mean setting of its window counts as pinned. That is true of a late device too, whose demand is then at least its new setting. Both conditions are gone.

**Test.** `TestACutThatIsObeyedBeforeItHasSettledIsNoFallOfTheDemand`.

# A lowered share kept a node under its highest setting for good

**Found by** the simulator's seed 1062.

**How it showed.** One of a job's two nodes stayed 173 W under its highest setting, while another job had those watts.

**Cause.** A node that seems to wait for its job gets a lower share, and that also bounds what it can want. Shares are put right only when another node waits. One that has its highest setting and draws it never does.

**Fix.** A node that stays pinned at that bound gets an equal share again.

**Test:** `TestALoweredShareKeepsNoNodeFromItsHighestSetting`.

**Other seeds.** Of seeds 1 to 4,000, these broke `reuse` as well.

| Seeds | Cause |
|---|---|
| 2146, and by their reports 851, 935 and 3121 | [A device on trial](../enforced/trial-strands-watts.md) keeps its range reserved. In 2146 its circuit has no room to test it, and 4416 looks the same |
| 815, 1755 | A node is under 30 W short of its share. In 815 its range is 300 W, and slow nodes' cushions seem to have those watts. No fix was tried |
| 1268 | Two machines have one name. Not traced |

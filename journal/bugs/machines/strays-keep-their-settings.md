# Nothing told a stray to leave its kept setting

**Found by** an independent test of the real programs, by a model.

**How it showed.** Nodes with `keep` that were taken for off, or lost in a restore, held 257 kW under a cap of 220 kW.

**Cause.** Only managers cut nodes, and a stray has none. The roots merely reserved its setting.

**Fix.** The leader answers its announcement with a probe that tells that run to fall. An agent that still has grants ignores it. Agents of 0.4.0 do not know the flag, so the setting is still reserved.

**Tests.** `TestOnlyAnUnservedRunDropsItsKeptSetting`; scripts `kept-node-taken-for-off-passes-cap` and `restore-leaves-kept-nodes-over-cap`.

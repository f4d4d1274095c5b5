# A phase on the processor pardoned GPUs behind a BMC

**Found by** an independent test of BMCs, by a model.

**How it showed.** Four GPUs ignored their limits. After 45 s in which their job used only the processor, 6.2 kW was drawn under an enforced 5.6 kW.

**Cause.** The guard tried each part, but the Redfish driver did not.

**Fix.** Both use [one rule](../../one-rule-for-a-test.md) for each part, and name those that they have caught.

**Cost.** The driver does not keep those names across a restart, so all parts must then pass.

**Tests.** `TestASoundPartPassesNoTestForOneThatWasCaught`, `TestAQuarantineAwaitsThePartsThatWereCaught`; script `cpu-phase-pardons-gpus-on-a-bmc`.

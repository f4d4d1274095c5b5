# A proven limit was trusted after it may have been lost

**Found by** a reading of the code, by a model.

**Seen.** In a unit test, a BMC node counted at its floor if `node on` came before `node off` had released it. So did a node that was registered as watched and then removed, though its limits may have been lifted with no notice.

**Cause.** The first was marked only at its release. For the second, the stray had only the hardware that its agent last reported.

**Fix.** Both are marked as [having no limit](../../unlimited-machines.md) by the request.

**Tests.** `TestAProvenLimitIsNotTrustedOnceItMayHaveBeenLost`.

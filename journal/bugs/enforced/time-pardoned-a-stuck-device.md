# Time pardoned a stuck device

**Found by** a review of the design, by a model.

**How it showed.** A device was caught, and its job then idled for 5 minutes. Its range went to other nodes, and the next job on it passed the cap.

**Cause.** The pardon was meant to bound the watts that a mended device strands. But an idle device reads the same, mended or not.

**Fix.** [A quarantine](../../quarantine.md), which only a test, a reboot or an operator ends.

**Tests.** `TestAnIdleDeviceStaysInQuarantine`, `TestTimeEndsNoQuarantineButAnOperatorDoes`, `TestOnlyEvidenceOfATestEndsAQuarantine`, `TestAnOperatorTestsDevicesAndClearsThem`.

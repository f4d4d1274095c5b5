# An import of circuits that was partly undone was "enforced"

**Found by** an independent test of the core, by a model.

**How it showed.** An import lowered two racks and waited for one. The other was raised again, and the import then said "enforced", though its limits never held together (`faults/enforced/import-partly-undone.sh`).

**Cause.** A pending change forgot a limit that its circuit fitted, once that limit was undone. [The same fix for nodes](undone-change-enforced.md) had left circuits out.

**Fix.** The change is replaced. Entries of the older formats keep the old rule.

**Test.** `TestAnImportIsReplacedThoughTheRaisedCircuitHadObeyed`. It takes the place of a test that demanded "enforced" for the same steps, against the promise.

**Cost.** A script that waits for an import now exits 7 in that case.

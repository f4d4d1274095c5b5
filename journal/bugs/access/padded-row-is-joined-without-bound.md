# An import could repeat a padded row without bound

**Found by** a model, by reading the code.

**How it showed.** In `Groups.Resolve`, a row of 1 MiB that another names 100 times came to 100 MiB.

**Cause.** Only names were counted, and padding has none.

**Fix.** Bytes are counted too, up to 64 MiB.

**Tests.** `TestAPaddedGroupIsNotRepeatedWithoutBound`.

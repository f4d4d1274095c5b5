# A renamed circuit lost its feeds

**Who found it.** An independent test of meters, by a model.

**How it showed.** After `circuit import --prune` spelt a rack otherwise, one feed carried 40 kW of its 25, and `status` said that the rack was held to it.

**Cause.** A table's lines go by name, and nothing asked whether those circuits exist.

**Fix.** From format 7, an import is refused if it prunes a circuit that has a line and brings a new one that has none. `status` names the lines that have no circuit, and says nothing else of them.

**Test.** `TestACircuitWithFeedsIsRenamedOnlyOnceItsNewNameIsRead`, and `renamed-circuit-loses-its-feeds`.

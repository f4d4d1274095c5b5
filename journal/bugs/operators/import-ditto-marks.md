# Two ditto marks swallowed a circuit

**Found by** an independent test of the clients, by a model.

**How it showed.** Two rows had `"` as their remark. That is valid CSV for one cell of two lines, so `circuit import --prune` removed the second row's limit, with exit 0 (`import-ditto-marks`).

**Cause.** A quoted cell could span any lines.

**Fix.** A row is refused if its first line and a later one would each be a whole row by themselves. The message names both lines.

The first guard passed over quoted cells as it counted. A second independent test showed that it then paired a ditto mark with the next cell's quote (`import-ditto-before-quoted`), so it now ignores all quotes.

**Test.** Three cases of `TestRefusalsNameTheLine`, seen to fail.

**Cost.** A true remark of two lines in the last column is refused if its second line has as many separators as a row.

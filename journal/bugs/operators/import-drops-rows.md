# `circuit import` dropped rows and nodes in silence

**Found by** an earlier check by a model, with sheets as people save them.

**How it showed.** In a sheet that was sorted together with its header, the rows above the header were skipped, and `--prune` removed those circuits. An unquoted
`n[01-08],n[17-24]` put its second half in a column of remarks. A sheet with a row for each device was told to use quotes.

**Cause.** Whatever stood above the header counted as a title, and whatever stood in another column as a remark.

**Fix.** A line above the header that has a circuit's shape is refused, as are two columns of nodes. A cell next to the nodes is refused if it names registered
nodes that the circuit lacks; its shape alone cannot tell `n02` from `pdu7`. A header that lacks columns is told which.

**Tests.** `operate/sheets.txtar`, `TestACircuitFileThatCouldBeMisreadIsRefused`.

**Cost.** An import with such cells first reads the list of nodes. A real column of other nodes must not stand next to the circuit's own.

**Later,** a tester's lead showed that a spilled list was taken for a remark if one of its names was not registered. Now one registered name is enough
(`TestASpilledListIsNoticedThoughSomeOfItsNamesAreNotRegistered`). An unquoted `17,8` under a header with a further column stays 17 and a remark of 8: that is valid CSV, and no spreadsheet writes a decimal comma so.

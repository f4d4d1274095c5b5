# Lessons: machines that are copied, added, booted or switched off

- **The breaker counts machines, and the ledger counted names.** Copied machines were patched again and again ([1](two-machines-one-id.md), [2](copy-on-same-host.md), [3](copy-of-machine-cut-from-roots.md)). Each patch told
  a copy from a move in one more case, and the next test found another. That ended when [one place decided](copies-answer-for-each-other.md), and seeds drew copies.
- **Silence never shows that a machine is off.** It may be booting, cut off, or sending datagrams that [the root throws away](off-while-unreadable.md).
- **An excuse in the checker hides more than its own case.** One for [copies of silent machines](copy-passes-for-a-move.md) also hid a second bug.
- **A repeated request must wait as the first did.** A second `node on` changed nothing, so it awaited nothing and [was enforced at once](node-on-twice.md).
- **A request that waits outside the log can be overtaken.** An abandoned `node off` landed [after a later `node on`](off-after-giving-up.md), and so did [its retry](boot-failure-undoes-on.md).
- **A late duplicate looks like a sign of life.** Proof that a process runs must echo something fresh ([entry](copy-on-same-host.md)).

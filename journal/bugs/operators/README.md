# Lessons: what operators are told

- **A preview that restates a request's rules drifts from them.** It missed [overdraws and parts of jobs](previews-mislead.md), [repeats](repeated-start-preview.md) and [a job's old nodes](replaced-start-preview.md). Ask the state.
- **A list that is kept by hand misses entries.** A dozen warnings were in no alert, until [one rule took all the rest](alerts-missing-and-false.md).
- **Unknown is not zero, and an empty list is not "none".** An upper bound must count [the nodes that nobody has described](totals-miss-nodes.md), and a hidden list must say that it is hidden.
- **An error must remember what came before it.** Commands said "nothing changed" [after they had saved](saved-but-said-unchanged.md).
- **Parsers are lenient by default.** Repeated flags, `null` and a malformed query each [made a real change](input-misread.md) that nobody had asked for.
- **State each fact once.** The manual had [29 contradictions](documents-contradict.md), because changes had updated one copy of a fact.

# How does an operator answer a utility, or limit one hall, without undoing somebody else's work?

A utility asks for "20% less, in ten minutes, for two hours". The help pointed to `cap lower`, which never ends. Prolonging a limit took a second one under another name.
And a circuit had one limit, so a second operator's `circuit set`, or the next import, silently undid the first's.

| Question | Chosen | Weighed |
|---|---|---|
| 20% of what? | The cap, turned into watts once and printed back. `--of` takes the draw or a baseline, and a note points to that if the draw is well under the cap | The draw by default always complies. But a training job moves it by a sixth within seconds, so the same command would give another limit each time, and an idle machine would refuse it. A share that follows the cap would let a raise of the cap undo the limit |
| Where does a limit on a circuit live? | In the machine's schedule, with the circuit's name. The lead time, the clocks' majority and the stop of renewals then cover it with no new rule | On the circuit, it would vanish when an import gives that other nodes, since such a circuit is removed and added |
| May its circuit be removed? | Refused, naming the limit and its owner | Keeping the limit for a later circuit of that name would protect no node, and still be listed |
| May it have a ramp? | Refused | Under a ceiling that keeps falling, the ledger never fits, so floors starve. The machine keeps its past ceilings for that, and 10,000 circuits would each need the same |
| What does `limit set` do to the past? | Other watts or hours end one *spell* and begin the next. Ended spells are kept for 13 months, up to 10,000 | Reading the history back. It drops old entries by count, and has no entry for a limit's end |
| What if it eases a limit that has a ramp? | The ceiling climbs from where it was, at that rate | A jump, which the ramp was there to prevent |
| Who owns a limit? | The token that added it, by name, so a replaced token keeps its limits. The state checks that, in the log's order | A check in the API could pass just before another token's limit took the name |
| When does a circuit's name become nodes? | In the API, before the request is saved. A node's name wins, and a scheduler's lists are left alone | In the state, it would need a new format, and the history would not say which nodes were meant |
| Which nodes should be switched off? | Idle ones, then whole jobs by priority and size, and last the busy ones with no announced job | The state alone cannot tell the last from idle ones, so the advice goes by readings, and is added to the refusal outside the log |

# Which readings of a meter may free watts?

**Problem.** Every reading was believed. On 64 real agents, `40W` for `40kW` handed the cooling's 40 kW to the nodes at once. `40MW` sent
the machine to its floors for 6 s and left no line in the history. And since a meter's loop sends the same flags every second, its next reading undid
an operator's new fallback.

The two errors are not alike: a wrong rise wastes watts, and a wrong fall overloads the feed. So rises are believed, and steep falls doubted.
Only the choices in bold were built; the others were argued.

| Question | Option | Why, or why not |
|---|---|---|
| How is a fall checked? | The median of the last few readings | It delays rises too, and a meter that stays wrong wins after three readings |
| | A bound on how fast a load may fall | A dead meter still reaches zero, only later |
| | **Under half must last 30 s, and under a twentieth needs an operator** | A chiller that stages down costs 30 s of its watts. A wrong unit or a dead sensor never wins |
| What has lasted? | 30 s since the reading | One glitch and then silence would free the watts |
| | **A second such reading 30 s later, with no silence or further halving between** | Otherwise a glitch at the end of a true fall would be believed with it |
| How does an operator confirm? | A `load confirm` command | A new kind of entry, and the reading may change between looking and confirming |
| | **`load set` with an operator's token** | It names the figure. The price is that a loop with such a token is trusted as before |
| A meter sends other terms | Refuse the request | The reading goes with it, and the loop in the manual would fall silent at an operator's first change |
| | **Take the reading, ignore the terms, and say so** | The TTL is ignored too: one of 30 days would disarm the fallback |
| Where does a flooring reading go? | The history proper | A meter that flaps each second would push 20,000 changes out in under six hours |
| | **The list of events, at the first such reading and the first after** | It shows in `history`, and refuses nobody's `--if-revision` |

Taken literally, the rule has a trap. After one reading of 40 MW the true 40 kW is "near zero", and the machine would stay at its floors until somebody
woke. A reading above the feed cannot be true, so it is obeyed but not compared with. A spike of over twenty times that stays under the feed
still needs an operator; it costs only its own watts meanwhile.

A meter that reads nothing says as little as a silent one, so such readings do not renew the TTL, and the fallback comes due.

Comparing with the last believed reading alone let a meter sink by under half each time: 40, 21, 11 and 6 kW were all believed, and a doubted one could sink the same way while it
"lasted". A reading is now compared with the highest that was believed in the last 30 s, and a doubted one with the highest since the doubt began. A load keeps at most one such
figure for each second. One peak that expires would be less state, but the readings after it would be forgotten with it.

That still believed a meter that halved every 30 s, down to nothing and with no warning. Near zero is now also measured from the load's peak, which stops the slide at a twentieth
and brings the fallback. A peak that never faded would call an operator each night for a chiller that winds down, so it halves every 10 minutes. A slower slide cannot be told from a true one.

All of this changes what an entry does, so it waits for format 3.

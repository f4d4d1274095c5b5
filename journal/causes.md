# What binds a job, and what would help?

Four places named causes: the manager for grants, the collector for records, `why` and `job check`. Six scripts showed them disagreeing, or advising what moved no watt.

## One name

`protocol/cause` now names the shortages. It has two halves, since no process knows a past second whole: a manager knows the kind, and the roots know which limit, site or recovery stood behind it.
`why` still adds a node's own states, such as `silent`, and the finer `floors` and `minimums`.

| Option | Verdict |
|---|---|
| More kinds in the agents' counts | Not built. The counts lie in the middle of messages that 0.5.0 reads |
| The leader remembers the bounds | Not built. A recount after an election would blame the cap again |
| The book keeps them as spells, from format 6 | Chosen. Only the site's needs an entry, since only a hall's leader knows it |

Agents count no time at a job's maximum, so the manager does, from its grants. Taking the record's last maximum would have missed a sharer's, and one that was removed. A takeover loses the last few seconds.

## Advice

A fixed sentence for each cause was wrong wherever a job had no rival, or two limits tied. Each remedy is now tried on the previews' model, and is advised if the nodes gain 1% of their range.
If lifting the cause gains nothing, whatever binds next is lifted too. That costs about five sharings of the whole machine for each line of an answer, which has not been timed.

`TestEachPieceOfAdviceMovesWatts` followed 26 pieces in 6 drawn clusters, and all moved watts. Four needed several steps. It draws no sites, minimums or raised floors.
A first version said that nothing would help when the model saw no shortage and the readings did. It now advises lifting the named cause then.

## Paces

A lockstep pace was a fraction of the registered range, so lowering a maximum from 3.1 to 2.6 kW cut nodes from 2.5 to 2.2 kW. It is now a fraction of the hardware's range.
Plain watts would be wrong for a job on two kinds of node. Sending that range for every member failed the roster's size test, so it is sent only where it differs.

# One account for a site and its halls

Four scripts showed that each level knew too little of the other. None of the rejected options was built, and no cost was measured.

| Problem | Chosen | Rejected |
|---|---|---|
| A hall's load never counted at its site, so 170 kW met a limit of 130 (`hall-load-passes-site-limit`) | Pings carry the sum, and the site keeps it as a load named `hall NAME`. Ceilings, refusals and proofs need no new case. A silent hall counts at its fallbacks | Taking it out of the base: floors must fit that, and a reading cannot be refused. Putting it in the terms: a summary has no room |
| A joining never ended under a deaf leader (`deaf-site-leader-blocks-join`) | A hall that is outside counts as missed, and followers heed a cluster that joins | Heeding everyone for ever: a rehearsal complains under any leader |
| A hall of `keep` nodes gave up a loan that the site never frees (`cut-off-hall-cuts-keeping-nodes`) | It keeps the loan, until an offer cuts it, a node is meant to fall, or a limit that it knows of is near | Doing so in mixed halls: the kept watts would be shared with nodes that must fall |
| One hung rack stopped all loans of a restored site (`hung-rack-stops-a-restored-sites-loans`) | Once the hall has taken its new base, the site books what it still holds as a loan | Counting it as a joining, which takes nothing from the headroom |

The first version of the kept loan passed its script, and confirmed no renewal: `keep` nodes do not show that. A test that changes a node's hold during the cut found it.

## What an independent test found

A model that had not written this used it with restores, ramps and loads, and found five faults within half an hour. All came from one cause: a hall that goes on alone needs things that only its site knew.

| Fault | Fix |
|---|---|
| The site's coming limits were only in the memory of the hall's leader, so a new leader kept 190 kW under a limit of 100 | The site tells each hall when its ceiling will first fall, and the hall logs that |
| A ramp was told as a limit at its end | That time is now the ramp's start |
| `job check` and `status` did not know of the kept loan | They read the same word |
| A load that rose in a cut-off hall passed the site's cap | The word also says what the site counts of the hall's loads. Alone, the hall takes the rest from its own nodes |
| A restored site removed a cut-off hall by force, as the manual advised, and lent its kept loan again: 350 kW under 320 | That is refused without the operator's word that the loan is gone |

We also considered taking every rise of a hall's load from its own nodes until the site confirms it. That makes each reading dip the hall's jobs, for watts that the site would free within 5 s anyway.

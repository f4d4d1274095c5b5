# The page showed five states that were not so

**Found by** an independent test of the page in a browser, by a model.

| how it showed | cause | fix |
|---|---|---|
| "Stale" for 25 s after an outage | A load that failed waited its whole period, which is 30 s for usage | It is tried again within 2 s |
| A limit with no ramp was "ramping" | It has the same states in the seconds around its period | It is "about to start" or "just ended" |
| The plot drew an upper bound as the draw | The API's total counts silent nodes at their settings | The measured draw and its bound are two lines |
| A green "enforced" stayed after a restore had lost that change | The page stopped asking | It asks for as long as the notice is shown |
| The limit's dialog opened for the circuit chosen before | Its button stayed until the next subject had loaded | A choice hides it at once |

**Tests.** One for each, in a browser, in `web/figures_test.go` and `web/changes_test.go`.

**Cost.** For a minute after a change, the page makes one more call a second.

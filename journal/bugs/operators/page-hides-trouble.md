# The page showed trouble as health, and health as trouble

| Seen | Cause | Now |
|---|---|---|
| A rack at 150% had a blue bar and no warning | The bar had two colours, and only floors could pass a limit in a warning | It is red, and `overdraws_over_limit` names the rack. Red needs the limit to be unenforced too, since sensors are read at different instants and their sum can pass a limit that holds |
| "Was enforced" stayed green | It followed its own revision, whose outcome never changes | It is compared with each status, and can be closed |
| "Over the ceiling" 9 s before a limit's start | The ceiling falls a lease ahead of the limit | The API says `approaching`, for the page and `status` alike |
| The plot's cap differed from the figure's | Samples had the ramp's higher end | They have where the ramp had got to |
| 0 throttled nodes, and 3 throttled jobs of 3 | A silent node counts as throttled in its job, and has another colour on the map | Both say that it is unknown |
| Green ticks in a run that cannot be judged | A promise with no violation was "held", even in a record that was cut off | "Not judged" |

## Notes and sheets

A distant limit that keeps nodes off was reported to get no note. In the plain case it did get one. It got none when another note came first, or when only a load's fallback made the floors too many. All notes are now given.

Of 104 variants of two circuit sheets, none was misread and none crashed. Three were refused needlessly: a `Total` row, a row of dashes, and `Limit (K W)`. A header with none of the known names was read as a circuit, and blamed on quotes.

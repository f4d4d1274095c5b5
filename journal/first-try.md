# What a newcomer types first

A reader with only the README and `--help` did an operator's tasks on the demo, and needed a second try at three. Earlier fixes had added a sentence to the
manual or to an error, and all three still occurred. We then typed about 60 first guesses at the demo, and nine dialogs at each of two widths on the page.

## A limit on weekdays

`--from +10m --for 2h --days mon-fri` was accepted, and held once. `--from 19:00 --for 2h --days mon-thu` on a Friday was refused, as "its time is over".
`--from`, `--until` and `--for` bounded the whole series, and nobody wants a series of weekdays that lasts two hours.

| Option | Outcome |
|---|---|
| Print the series' end, and explain `--daily` in the manual | Tried before. The command still does what nobody meant |
| Refuse it, and name `--daily` | Not built: it is a second try by design |
| Reinterpret the times in the roots | Not built. The API gets instants, so it cannot tell `--until 06:00` from a series that does end tomorrow morning, and would repeat that one for ever |
| The CLI and the page turn a bare time or a length under a day into daily hours | Chosen. The API and the log mean what they did. The cost is the rule in Go and again in JavaScript |

The rule has to cover `limit set` too. Otherwise the next command, `limit set dr --until 21:30`, would end the series tonight and extend nothing.
A first version gave a two-hour limit's hours to any `--days`, even with new dates for both ends. The existing browser test caught that.

`limit set dr --for +1h` *shortened* a two-hour limit to one hour, since Go reads `+1h` as `1h`. It now adds an hour.

## A token's file

`token create > FILE` gave mode 0644, which `--token-file` refuses. Accepting such a file, or fixing its mode on reading, would hide that the secret had lain open, so the refusal stays.
`--out FILE` makes a new file of mode 0600, before the roots are asked, and the help leads there. People redirect without reading help, so an empty
regular file on standard output is also made private before the secret is written. Someone who opened that file in the moment before can still read it; `--out` has no such moment.

## The page

The reason and the name are marked as required. Making the reason optional, as in the CLI, would have emptied the history of what it is read for.
`20%`, `900kW` and `2h` were refused in number fields, and 120% gave "Less_pct: expected number < 100". A typed unit is now read, and the messages use the dialog's words.

## Three slips in the new hours

A review on a running cluster found them, and `TestALimitsTimesMeanWhatTheySay` has each.

| Typed | It did | Now |
|---|---|---|
| `--from 23:00` on the hours 00:00-06:00, at 03:00 | Lifted the limit until 23:00, since it also moved the start of the whole series | New hours move that start only to earlier in its day |
| `--for +2h` on the hours 22:00-21:00 | Left one hour a day | It is refused |
| `--days sat --until 20:00` on whole days | Began each day at the time at which the limit had been added | It begins at midnight |

## Other guesses

Three parsers of lengths became one, so `2d`, `1w` and `15min` work in `--for`, `--since` and `--step`. `--since 22:00 --until 06:00` is last night.
`weekdays`, `6pm`, a day without a time, `--from` and `--to` in searches, `limit delete`, `token add` and `ramp show` work too.

These are still refused:

- `'monday 08:00'` on a Monday could be today or next week, and either wrong guess misses an event.
- `limit extend dr --for 1h` could be one hour more or one in all.
- `80%` and `--less 20` could be read in two ways.
- `--from 10m`, `--daily 8-18`, `--month december` and `'last night'` get a message with the form to use.

## A second newcomer

### A preview of a limit for later

It said that nobody would lose, because it compared the new limit with the present ones, of which a lower one would have ended. The manual even said so.

| Option | Outcome |
|---|---|
| Use the limits at its start | Not enough: a limit that outlasts a lower one, or an extension, would still show no losers |
| Use the moment of the deepest cut | Not built: a limit for now could then hide what happens on confirming |
| Use the first moment of its period at which the lowest limit differs, and name it | Chosen. It also covers removing a limit that has not begun |

Only a daily limit's next period is looked at, and only limits on the same subject choose the moment.

The same dialog gave 9.52 MW as the draw and 10.24 MW as "from". The model showed where nodes settle, but under a narrow band a job that swings never settles.
It now keeps such nodes where the ramp holds them. On the demo it then said 10.49 MW, with settings of 10.2 MW, a draw of 9.8 to 10.1 MW and a cap of 12.8 MW.
It is still an estimate, so the page says "with" and "without", and no longer "from".

### A band that is too narrow

The reply of `ramp set` compares the ramp with none, which can be done after saving. It waits for readings, and the command took about 0.6 s.
In one run on the demo, 1MW/min with a band of 500 kW was said to hold the draw near 10.54 MW, and over 40 s it was 9.8 to 10.4 MW. So the cost is somewhat understated.
With the suggested 5.1 MW, the settings were back at 12.5 to 12.8 MW. The suggestion adds up all nodes' last dips, so it is more than is needed if jobs dip at different times.

### Answers that left something out

- A grid token's lists were filtered in silence. The API now says `own_only`.
- The page put the whole peak under "Peak since" for a limit that was never met. Both it and the CLI now have a dash.
- A peak just above a limit now comes with the tolerance that excused it.
- The past plot set a minute's peak against that minute's lowest ceiling. It now draws the highest too.
- "Hold the draw to 90" meant 90% less. The unit now starts as power, and a share changes the label to "Cut by".

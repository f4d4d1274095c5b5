# Warnings, alerts, and what operators were told wrongly

**Overturned in part:** af0efa4 merged the warnings that share a cause, so some of the codes here are gone.

## Nobody was paged

After a restore, a cluster that had used limits kept every node at its floor until `limit confirm`, and no alert rule named `limits_in_doubt`. Codes were
strings in five files, the manual had a second list and the rules a third. Comparing them showed more codes with no rule, among them `load_silent`, both
clock warnings and both key warnings. `WattleaseWattsStranded` compared the draw with the cap, and so fired under any named limit.

Each warning is now declared once, in `operator/warning`, with its severity and its causes. A test derives the manual's table and the rules' lists of codes
from that, and has promtool show that each code raises one alert of its severity.

| Question | Option | Outcome |
|---|---|---|
| How do rules learn a severity? | A `severity` label on the metric, and two rules | No list to keep, but silent on an older leader, which has no such label, and every released alert would lose its name |
| | One generated rule for each of the 42 codes | About 300 lines, and the names change too |
| | **Named rules stay. Two general rules get the remaining codes from the test** | Chosen |
| What becomes of a warning that follows from another? | It is dropped | A site's own rule on `cap_overdue` would go quiet just when no manager runs |
| | **It stays in the JSON and the metric with a `cause`, and gets no line and no alert** | Chosen |

The lists had a hole of their own: once codes were merged, a leader of 541ef50 with `cap_unnamed` paged nobody under the new rules. So one more rule pages for any code
that the file does not know. An older leader's lesser warnings then page too, during an upgrade only. A list of retired codes would spare that, but not cover a newer leader.

These were weighed, not built. A cause may not be less grave than its effect, or a ticket would hide a page. `nodes_silent` has no declared cause: a revoked
key explains one silent node, and would hide a dead rack.

## The 8 MB body that stalled

It had been seen four times, each just after a viewer's refused body. So the first guess was that the refusal leaked HTTP/2 credit between the follower and
the leader. That was wrong.

| 8 MB over HTTP/1.1 | Stalled for 10 s |
|---|---|
| To a follower, with a viewer's token | 0 of 604 |
| To a follower, with an old token, just after such a refusal | 0 of 4 |
| To the leader, with a token made just before | 0 of 2 |
| To a follower, with a token made just before | 2 of 2 |

A follower copies the accounts every 250 ms. It forwards a call whose token it lacks, but the connection stays anonymous, and is paced at 256 KiB/s: 32 s
for 8 MB. A new HTTP/2 connection stalls too. It was not seen there, probably because such a client has already used its connection with an older token.

Copying the accounts afresh would still miss a follower whose log lags. So before a large body, a follower asks the leader about a token that it does not know.

The same runs showed a second fault: 181 of the 604 refusals never arrived, since the connection was reset. All such callers in a later run had sent
`Expect: 100-continue`, as curl does. The follower told them to go on before the leader had, and Go's server closes such a connection without lingering.
The follower now waits for the leader's answer, and none of 360 was lost.

## Changing all keys

The manual had operators type `init` again "with the same `--roots`, `--min` and `--max`". That lacked `--cap`, so it failed, and it lacked `--type` and
`--device`, so agents then reported higher minimums than their racks allow. Its test had added `--cap` by itself, and ran no agent.

Listing every flag would be wrong again with the next one, and nobody has a hostlist of today's nodes at hand. `new-keys` copies the cluster file, and takes
the nodes and their keys' serials from the backup. The test now runs the commands that it finds in the manual.

## Saying only what is known

- **Answering and unheard.** After a restore a manager hears its nodes at once, but an agent announces itself only after 6 s with no grant. Status told operators to
  start agents that it counted as answering. Naming exactly the silent ones needs every node's reading, while the roots are busiest. So in a recovery an
  enclave's unheard nodes are named only once they are no more than its silent ones.
- **"Broke reuse."** Only `lab run` knew that a run was changed by hand, so the report and a later `audit` called it broken. That is now in `run.json`.
  Limits, loads and ramps set by hand had not been noticed at all. A file that is cut off fakes a failure of reuse too.
- **"Not done."** The lab followed only its own requests. It now follows a visitor's in the same way.

## From 49 codes to 28

Each feature had brought its own codes, so one cause had several: four for a recovery, two for a dead meter, and one for each overdue change, of which there can be 1,000.

- Codes with one remedy or one alert became one, and the text keeps the particulars. The survivor is always an old code, so the rules that were installed for 541ef50 still cover what they did.
  That is why `node_heard_unknown` also covers twins. A fresh name would have been clearer, and silent.
- The cap's codes and the circuits' stay apart, since each has an alert that it must not double.
- `nodes_silent` is left out when revoked keys, or nodes unheard since a recovery, account for exactly the silent ones. One more silent node brings it back.
- `cap_above_hardware` is gone, with the severity `note`. The command that sets such a cap says so already.
- What may trip a breaker now comes before `cannot_save`, which used to be first.

This overturns "a code never changes". A site's own rule on a merged code goes quiet, so the changelog maps each.

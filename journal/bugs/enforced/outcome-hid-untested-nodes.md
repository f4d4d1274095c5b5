# The API said "enforced", and not for how many nodes on trust

**Found by** a review of the design, by a model.

**How it showed.** `cap set` said how many nodes no sensor vouched for. A program that read the outcome from the API, or with `--json`, was not told.

**Cause.** The CLI worked the count out by itself, from `status`.

**Fix.** The outcome of an enforced cap, or limit on the whole machine, has `untested`, and the CLI prints that. It comes from the shared summary, so a flood of readers costs the leader nothing more.
A circuit's limit and a maximum have no count, which would need every node's reading, and could delay the word by over a second.

**Test.** `TestAnEnforcedCapSaysHowManyNodesNothingHasTested`.

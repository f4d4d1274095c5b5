# The last sweep of seeds and removals since 0.5.0

The aim was to run `simulate removals` whole, and to play 100,000 fresh seeds on the final code. That many seeds take about ten hours of one core, and the host was shared.

## Removals

All 571 ran on 175f8499, in 3.1 hours of one core and with 14 GB of build cache. Tests caught 570.

- **One went unnoticed:** "a restarted follower does not shrink the majority". Since four and six roots can go on after a power cut, a leader forgets the progress of every follower that is ahead of the commit, in the order of their ids.
  The test had the holder of the entry come first, so it was forgotten before the majority shrank. The rule is still needed for the other order, and the test now plays both.
- One catcher no longer caught its rule, "a new part counts as just renewed". Another test does.

REPEATED

## Seeds

SEEDS

**A miss of `reuse` used to end a seed,** so the check of its history, and a site's last faults, were never played. `--ignore reuse` only hid the failure.
A seed now plays on after it leaves watts unused, and reports that only if nothing else fails. A request or a root that is still waiting ends it as before.

## Seeds that failed a safety check

TRACED

## Consensus

[16,200 more seeds](even-roots.md#what-was-run) passed, from 7900000, on 95b69fd9.

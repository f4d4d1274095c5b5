# One declaration for each warning

## The problem

Warnings came in the order of the functions that raised them. A phone shows only the first, and said "root 2 is missing" while no manager answered.
Severity lived in a test's list and in the alert rules. A recovery gave up to five warnings, and as many pages.

## Options

| Option | Verdict |
|---|---|
| Merge related codes into one, as commit 0b43656 did | The codes are documented as stable, and sites match on them |
| Leave a warning out while its cause is raised | A program that waits for `cap_overdue` would never see it, and `devices_departing` would take its nodes' names with it |
| **Keep every warning, and mark it as part of a graver one** | Chosen. `status` and the page list it beneath that one, the banner counts only the heads, and the rules skip it |

The field is `part_of` and not `cause`, because the graver warning is sometimes the effect. A stalled disk causes `leases_stopped`, and it is the
stopped leases that must be on the banner. A page can never be hidden under a ticket: Go initializes a warning after those that it names, and a test checks that pages come first.

A relation between kinds alone would fold 500 silent nodes under one revoked key. So a warning about more nodes than the other is never part of it.

The metric has no `severity` label. A leader of the last release sends none, and the rules must work during an upgrade, so they keep their lists of
codes. One test plays every declared warning through `promtool`. With a test for each warning it took 11 s; with each warning as a cluster of its own in one test, 4 s (both on a busy machine).

## Several clusters in one Prometheus

`absent()` and `on ()` joined all clusters, so one cluster's leader hid another's death, and one's breach hid another's overdue lowering. Every join is now on `job` and `cluster`.
Joining on all labels but `instance` would take roots with a label for their room as three clusters, two of them with no leader.
Leaderless roots answer no scrape, so a recording rule remembers each cluster for as long as its job has targets.

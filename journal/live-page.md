# The live page and the report

Figures are from headless Chromium without a GPU, on a 32-core machine that was busy with other runs.

## A page must outlive the root that served it

Followers pass calls to the leader, which covers an election but not the death of the page's own root. So the page knows
all roots and goes round them, and each root allows the other roots' origins, and only those. With that allowance
removed, the test that kills the serving leader between preview and confirmation fails.

The cluster's CA is private, so a browser's first sight of a root is a certificate warning, and calls to the other roots fail
with no prompt. Plain HTTP on the roots would expose tokens. `wattlease page` and the demo instead serve the page on
loopback and verify the roots themselves. That gateway is one dumb proxy for each root, so failover is written once, in the
page. It holds no token, or every user of the machine would get it.

## Polling, and what counts as stale

A stream was not built. A poll is one shared snapshot on the leader, needs no state there, and fails over like any call.
One page on a real cluster, through the gateway (medians):

| nodes | status | readings, compressed | map refreshed every |
|---|---|---|---|
| 9,600 | 5 to 9 ms | 10 to 18 ms, 14 to 16 kB | 2 s |
| 100,000 | 4 ms | 67 ms (worst of three: 521), 118 kB | 5 s |

An answer is not proof of fresh data, and the root's clock cannot be compared with the browser's. So a part is fresh when
the root's timestamp *changes*, timed on the browser's clock.

## The map is a canvas

Repainting every node, in a throwaway page (median of five):

| | 9,600 | 100,000 |
|---|---|---|
| an element for each node | 77 ms | 694 ms |
| canvas, colour set for each cell | 15 ms | 100 ms |
| canvas, cells gathered by colour | 8 ms | 81 ms |

The real map takes 10 ms and 60 to 90 ms. I expected gathering by colour to matter more than it does. The price of a canvas is
its own keyboard handling, and a hostlist expander in JavaScript, which a test compares with the Go one.

## Circuits

The API sends all circuits in one answer, which every page shares, and the page folds and filters them. Asking for each branch as it unfolds would
send less, but a folded row could not count what binds inside it, nor a filter find a rack, without more calls that no two pages share.
With three real roots, 100,000 registered nodes and no managers (median of seven, each with a fresh capture; the machine was busy):

| circuits | `/v1/status` | `/v1/circuits` | `why` of a row | `/metrics` | dry run of their import, once |
|---|---|---|---|---|---|
| 1,700 | 2 ms | 25 ms, 0.5 MB before compression | 20 ms | 36 ms | 213 ms |
| 10,000 | 3 ms | 42 ms, 2.9 MB | 24 ms | 44 ms | 191 ms |

Without circuits, `status` took 3 ms and `why` 31 ms, so the capture of the nodes is most of each. Filtering 10,000 redraws in about 30 ms.

A preview shares out each circuit's limit among its own nodes, innermost first, and takes each share as that node's most under the wider limits. So it
reuses the managers' sharing and needs no tree. It takes 93 ms for 100,000 nodes in 1,700 circuits (`BenchmarkCircuits`).

## The cap's field is text

Typing `2,4` into `<input type="number">` gave `24`, with no complaint. The page takes digits and a point, with the unit in a
menu, and refuses the rest.

## What only real runs showed

- The first sample of a new cluster has no node heard and a draw of 0, which flattened the plot for its whole span. It is now a gap.
- The preview put an 18-node job at 0 W, under its floors, when the job's draw was still catching up. The API now models both sides.
- A circuit's panel first took its figures from the list and its reasons from `why`, and said "34 limited" above "0 throttled". `why` now carries both.
  For the same reason the count of throttled nodes is taken from the map's cells.
- Fading the other nodes hid a chosen idle job, which was as pale as they were. They are now grey. Among 781 tiles a rack was still a speck, so a tall map drops the others.
- The notice that follows a change was off the screen when the change was made from a circuit's panel. It now stays at the top of the window.
- Choosing the largest cell that fits the height left half the map empty at 640 nodes.
- The report first shaded each fault's span (5816955). In `three-failures` four overlap and hid the lines, so they are bars above the plot.

## The report shares the page's modules

A browser loads no module from a `file:` address, so the report joins the shared ones and drops their import lines; its policy
names their hashes. For `halcyon-day` (a 470 MB record) the file is 679 kB, and takes 2.8 s with the audit against 2.3 s without.

## Details beyond the manual

The certificate has what Apple asks for: SHA-256, a DNS name and the use `serverAuth`. It is dated from 1970, because Safari refuses one that
begins after June 2019 and lasts over 825 days. One from 0.1.0 is such a one; [changing all keys](../docs/reference/security.md#changing-all-keys) replaces it. No test runs Safari itself.

The plots have a sample for every 10 ms. A run of over 200 s keeps the samples nearest the cap, and those with the most misplaced power.

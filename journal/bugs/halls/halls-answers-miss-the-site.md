# A hall's `why` and previews missed what its site does

**Found by** an independent test of halls, by a model.

| Script | How it showed | Cause, and fix |
|---|---|---|
| `why-advises-lifting-a-site-limit-in-vain` | A utility's limit was removed on its advice, and the job gained nothing | The model lifted the whole site. It now lifts the limit, and then the cap |
| `why-advises-a-site-cap-that-is-at-its-feed` | The site refused the advice | The hall did not know the feed, which the site now tells |
| `why-hides-the-load-that-holds-a-hall` | The hall was 60 kW under its base, and nothing named the load | `why` now says what the loads take, and tries lowering them on the site's model too |
| `hall-preview-denies-other-halls-losses` | "No other job would lose power", and one lost 100 kW | It listed only its own jobs. It now also compares what the other halls would lack |
| `hall-minimum-preview-names-no-loser` | No hall was named | Halls were named only if the total changed. A minimum or a base on a full site now names the others |
| `job-check-misses-load-under-coming-site-limit` | A job was promised 2.3 kW a node, and got 1.4 | The site told only of today's room. A [credit](../../hall-credits.md) goes by the later limit |

The preview of `site leave` also left the loads out of the new ceiling.

**Tests.** The scripts, and the last three of `overview/halls_test.go`.

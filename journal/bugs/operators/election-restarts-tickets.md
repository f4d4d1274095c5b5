# An election restarted tickets and pending alerts

**Found by** an independent test of the clients and connectors, by a model, with a real Prometheus.

**How it showed.** After an election of 0.3 s, a ticket for silent nodes resolved and stayed away for 10 minutes.

**Cause.** Each root is scraped at another moment, so the old leader's series can end a whole interval before the new one's begin. The [earlier fix](alerts-missing-and-false.md) held only pages that were firing already.

**Fix.** Each condition is a recording rule, which keeps its last value while no root describes the cluster. The manual's configuration names the scrape interval that the rules need.

**Not chosen.** `last_over_time` on the leader's series would stretch each passing lowering beyond its alert's `for`, and page for it.

**Tests.** The last two cases of `alerts_test.yml`, and `election-restarts-tickets`.

**Cost.** 13 more rules. If no root leads for long, alerts end 2 minutes later, and one that was pending can fire in that time.

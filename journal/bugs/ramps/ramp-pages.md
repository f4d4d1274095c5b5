# A healthy ramp paged an operator

**Found by** an independent test of the clients, by a model, with a real Prometheus.

**How it showed.** On `bmc`, each `cap set --ramp` of over two minutes fired `WattleaseCeilingNotEnforced` (`ramp-pages`).

**Cause.** The rule expected some scrape to find the nodes under the ceiling. Slow devices are always a step behind a falling one.

**Fix.** The rule compares with the highest ceiling of the last 70 s, and waits a minute less.

**Test:** "slow devices follow a ramp a step behind" in `alerts_test.yml`.

**Cost.** An excess of less than a minute's fall pages only once the ramp has ended or left it further behind.

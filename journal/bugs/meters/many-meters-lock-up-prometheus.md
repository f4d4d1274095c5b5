# 600 circuits locked up the site's Prometheus

**Who found it.** An independent test at scale, by a model.

**How it showed.** Prometheus answered nobody else while the reader ran, and some circuits stayed at their fallbacks.

**Cause.** Each source kept a connection of its own, and Prometheus takes 512. Each also made two queries a poll.

**Fix.** A server has 8 connections. Selectors of one shape are merged, 1,000 to a query, and the series are dealt out in the reader. A query looks back only as far as a sample can count.

**Test.** `TestManyCircuitsShareAFewQueriesAndConnections`, `TestARealPrometheus`, and `many-meters-lock-up-prometheus`.

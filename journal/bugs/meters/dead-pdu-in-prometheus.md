# A dead PDU passed for a live feed through Prometheus

**Who found it.** An independent test of meters, by a model.

**How it showed.** A feed and its PDU went. The other feed carried 40 kW of its 25 for 29 s.

**Cause.** A feed counted as read whenever the server answered with a sample of up to 30 s old.

**Fix.** A feed is read as of its sample's own time, and only a later sample renews that. The usual 2.5 s then apply. `meter check` fails a feed whose scrapes are over 1.5 s apart.

**Test.** `TestAScrapedFeedIsReadAsOfItsSample`, and `dead-pdu-in-prometheus-passes-for-a-feed`.

**Cost.** A feed that is scraped every 15 s now counts as lost. It never could keep the promise.

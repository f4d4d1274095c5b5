# A scrape was taken for a reading that had just ended

**Who found it.** The model that fixed the other bugs of scrapes, by reading its own change.

**How it showed.** A meter of 15 s that is scraped every 15 s may be scraped just before its next reading. In a test the load was then 3.6 kW under chillers that climbed within their terms.

**Cause.** A scraped value was dated by its scrape and `late` alone.

**Fix.** It may have stood since the scrape before, for up to one sample.

**Test.** `TestAScrapeMayFindAReadingThatIsASampleOld`, and the seeds from 180.5 billion.

**Cost.** With scrapes of 15 s, three quarters of a rise more margin.

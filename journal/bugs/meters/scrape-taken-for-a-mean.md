# A scrape was taken for a mean over the scrape interval

**Who found it.** An independent test of meters, by a model.

**How it showed.** A job dipped in step with the scrapes of a meter of 1 s. The feed reached 107% of the cap in every swing.

**Cause.** The reader took off the nodes' mean over 5 s, and the scrape showed only their dip.

**Fix.** A scrape counts against the least that the nodes can have drawn in any 0.2 s near it: all the energy that the seconds around it lack may belong to one dip. A polled reading whose time is vague counts against their lowest second.

**Test.** `TestAJobInStepWithTheScrapesIsNotTakenForLowerLoads`, the seeds from 180.5 billion, and `job-in-step-with-scrapes-passes-the-cap`.

**Cost.** While jobs swing, a scraped meter that includes the nodes gains little over `other_most`. See [the decision](../../meter-readings.md).
